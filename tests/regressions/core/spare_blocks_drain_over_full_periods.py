#!/usr/bin/env python3
"""A range of fallocate() must stay writable however often the pool becomes full.

One host, no fault. The first 12 of 16 reserved MiB are written in single blocks while the pool is
full, and rewritten sequentially while it has space. Then the last 4 MiB are written for the first
time on a full pool. With --control the sequential rewrites are left out.
"""
import glob
import os
import random

from harness.library_cluster import run_test
from reserved_range_steps import BLOCK_SIZE, fill_pool, reserve_file

FILE_SIZE = 16 << 20
USED_SIZE = 12 << 20
CYCLE_COUNT = 7


def write_blocks(descriptor, start_offset, end_offset):
    """Returns the first offset at which a write fails, or None."""
    offsets = list(range(start_offset, end_offset, BLOCK_SIZE))
    random.Random(start_offset).shuffle(offsets)
    for offset in offsets:
        try:
            os.pwrite(descriptor, b"a" * BLOCK_SIZE, offset)
        except OSError:
            return offset
    return None


def find_violation(cluster, is_control):
    cluster.make_pool("--size", "128M")
    mount = cluster.start_mount("host", cluster.pool_path)
    reserve_file(f"{mount}/file", FILE_SIZE)
    descriptor = os.open(f"{mount}/file", os.O_WRONLY)
    for cycle_index in range(CYCLE_COUNT):
        for path in glob.glob(f"{mount}/*filler*"):
            os.unlink(path)
        if cycle_index > 0 and not is_control:
            os.pwrite(descriptor, b"b" * USED_SIZE, 0)
        fill_pool(mount)
        failed_offset = write_blocks(descriptor, 0, USED_SIZE)
        spare_count = (os.fstat(descriptor).st_blocks * 512 - FILE_SIZE) // BLOCK_SIZE
        print(f"cycle {cycle_index + 1}: {spare_count} spare blocks, failed offset {failed_offset}")
        if failed_offset is not None:
            break
    fill_pool(mount)
    if (offset := write_blocks(descriptor, USED_SIZE, FILE_SIZE)) is not None:
        return f"after {cycle_index + 1} cycles, the first write at offset {offset} fails"
    return None


run_test(find_violation)
