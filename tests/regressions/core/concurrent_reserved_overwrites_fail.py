#!/usr/bin/env python3
"""Hosts that overwrite a range of fallocate() on a full pool must not get ENOSPC.

Each host writes its own 16 MiB of one file once, in calls of 1 MiB, through a new descriptor. With
--control they write one after another.
"""
import mmap
import os

from harness.library_cluster import run_test
from reserved_range_steps import fill_pool, start_child, wait_for_child

HOST_COUNT = 4
ROUND_COUNT = 30
WRITE_SIZE = 1 << 20
PART_SIZE = 16 << 20


def overwrite_part(path, index):
    content = mmap.mmap(-1, WRITE_SIZE)
    descriptor = os.open(path, os.O_WRONLY)
    for offset in range(index * PART_SIZE, (index + 1) * PART_SIZE, WRITE_SIZE):
        try:
            os.pwrite(descriptor, content, offset)
        except OSError as error:
            return f"the write at the reserved offset {offset} fails: {error}"
    return None


def find_violation(cluster, is_control):
    cluster.make_pool("--size", "192M")
    mounts = [cluster.start_mount(f"host{index}", cluster.pool_path) for index in range(HOST_COUNT)]
    with open(f"{mounts[0]}/file", "wb") as file:
        file.write(b"x" * HOST_COUNT * PART_SIZE)
        file.flush()
        os.posix_fallocate(file.fileno(), 0, HOST_COUNT * PART_SIZE)
    fill_pool(mounts[0])
    for round_index in range(ROUND_COUNT):
        writers = (
            start_child(overwrite_part, f"{mount}/file", index)
            for index, mount in enumerate(mounts)
        )
        if failures := list(
            filter(None, map(wait_for_child, writers if is_control else list(writers)))
        ):
            return f"round {round_index + 1}: {failures[0]}"
    return None


run_test(find_violation)
