#!/usr/bin/env python3
"""fallocate() of unwritten blocks that are already reserved needs no space.

One host, no fault. A file of 16 MiB is reserved and partly written, and the pool is filled. Then
ranges are reserved again: an unwritten one, and a written one whose overwrites were reserved
before the pool was full. With --control the pool is not filled.
"""
import os

from harness.library_cluster import run_test
from reserved_range_steps import BLOCK_SIZE, fill_pool, reserve_file

FILE_SIZE = 16 << 20


def find_violation(cluster, is_control):
    cluster.make_pool("--size", "160M")
    mount = cluster.start_mount("host", cluster.pool_path)
    reserve_file(f"{mount}/file", FILE_SIZE)
    descriptor = os.open(f"{mount}/file", os.O_WRONLY)
    os.write(descriptor, b"a" * BLOCK_SIZE)
    os.posix_fallocate(descriptor, 0, FILE_SIZE)
    if not is_control:
        fill_pool(mount)
    for offset in range(0, FILE_SIZE // 2, 2 * BLOCK_SIZE):
        os.pwrite(descriptor, b"a" * BLOCK_SIZE, offset)
    failures = []
    for name, offset in (("unwritten", FILE_SIZE - BLOCK_SIZE), ("written", 0)):
        try:
            os.posix_fallocate(descriptor, offset, BLOCK_SIZE)
        except OSError as error:
            os.pwrite(descriptor, b"b" * BLOCK_SIZE, offset)
            failures.append(f"fallocate of a reserved, {name} block: {error}, but its write works")
    return "; ".join(failures) or None


run_test(find_violation)
