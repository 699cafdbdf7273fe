#!/usr/bin/env python3
"""Appends of several hosts into a range of fallocate(KEEP_SIZE) must succeed on a full pool.

Each append is block-aligned, so it is the first write to each of its blocks. With --control the
hosts append one after another.
"""
import mmap
import os

from harness.library_cluster import run_test
from reserved_range_steps import fill_pool, reserve_file, start_child, wait_for_child

HOST_COUNT = 2
FILE_SIZE = 16 << 20
RECORD_SIZE = 1 << 20
FILE_COUNT = 5


def append_records(path):
    record = mmap.mmap(-1, RECORD_SIZE)
    record.write(b"a" * RECORD_SIZE)
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    for _ in range(FILE_SIZE // RECORD_SIZE // HOST_COUNT):
        try:
            os.write(descriptor, record)
        except OSError as error:
            size = os.fstat(descriptor).st_size
            return f"an append at size {size} of {FILE_SIZE} reserved bytes fails: {error}"
    return None


def find_violation(cluster, is_control):
    cluster.make_pool("--size", "160M")
    mounts = [cluster.start_mount(f"host{index}", cluster.pool_path) for index in range(HOST_COUNT)]
    for index in range(FILE_COUNT):
        reserve_file(f"{mounts[0]}/log{index}", FILE_SIZE, keeps_size=True)
    fill_pool(mounts[0])
    failures = []
    for index in range(FILE_COUNT):
        paths = [f"{mount}/log{index}" for mount in mounts]
        if is_control:
            failures += [wait_for_child(start_child(append_records, path)) for path in paths]
        else:
            failures += map(wait_for_child, [start_child(append_records, path) for path in paths])
    failures = list(filter(None, failures))
    return (
        f"{len(failures)} of {FILE_COUNT * HOST_COUNT} writers: {failures[0]}" if failures else None
    )


run_test(find_violation)
