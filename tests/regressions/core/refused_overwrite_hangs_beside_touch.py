#!/usr/bin/env python3
"""A write that cannot succeed on a full pool must return, whatever other hosts do.

The descriptor has once called fallocate(), and the file was emptied and rewritten since. Another
host sets the file's times once a second. With --control it does not.
"""
import os
import select
import time

from harness.library_cluster import run_test
from reserved_range_steps import fill_pool, start_child, wait_for_child

FILE_SIZE = 1 << 20
TIMEOUT_SECONDS = 30


def overwrite_file(descriptor):
    os.pwrite(descriptor, b"b" * (FILE_SIZE // 2), 0)


def find_violation(cluster, is_control):
    cluster.make_pool("--size", "128M")
    mounts = [cluster.start_mount(f"host{index}", cluster.pool_path) for index in range(2)]
    descriptor = os.open(f"{mounts[0]}/file", os.O_WRONLY | os.O_CREAT)
    os.posix_fallocate(descriptor, 0, FILE_SIZE)
    os.ftruncate(descriptor, 0)
    os.pwrite(descriptor, b"a" * FILE_SIZE, 0)
    fill_pool(mounts[0])
    start_time = time.monotonic()
    writer = start_child(overwrite_file, descriptor)
    has_returned = False
    while not has_returned and time.monotonic() < start_time + TIMEOUT_SECONDS:
        if not is_control:
            os.utime(f"{mounts[1]}/file")
        has_returned = bool(select.select([writer[1]], [], [], 1)[0])
    print(f"result: {wait_for_child(writer)} after {time.monotonic() - start_time:.1f} s")
    return None if has_returned else f"the write has not returned within {TIMEOUT_SECONDS} s"


run_test(find_violation)
