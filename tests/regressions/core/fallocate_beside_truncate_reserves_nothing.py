#!/usr/bin/env python3
"""fallocate() and another host's truncation must take effect in some order (P2).

The file ends either empty, or with the size and the reservation of fallocate(). With --control the
truncation has returned before fallocate() begins.
"""
import os
import time

from harness.library_cluster import run_test
from reserved_range_steps import BLOCK_SIZE, fill_pool, start_child, wait_for_child

FILE_SIZE = 32 << 20
ROUND_COUNT = 200


def allocate_at(descriptor, start_time):
    while time.monotonic() < start_time:
        pass
    os.posix_fallocate(descriptor, 0, FILE_SIZE)


def find_violation(cluster, is_control):
    cluster.make_pool("--size", "128M")
    url = cluster.start_server()
    mounts = [cluster.start_mount(f"host{index}", url) for index in range(2)]
    path = f"{mounts[0]}/file"
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
    for round_index in range(ROUND_COUNT):
        os.truncate(f"{mounts[1]}/file", 0)
        start_time = time.monotonic() + 0.02
        allocator = start_child(allocate_at, descriptor, start_time)
        if not is_control:
            time.sleep(max(0, start_time + round_index % 10 * 0.001 - time.monotonic()))
            os.close(os.open(f"{mounts[1]}/file", os.O_WRONLY | os.O_TRUNC))
        if failure := wait_for_child(allocator):
            return f"fallocate fails: {failure}"
        status = os.fstat(descriptor)
        if status.st_blocks * 512 < status.st_size:
            break
    fill_pool(mounts[0])
    for offset in range(0, status.st_size, 64 * BLOCK_SIZE):
        try:
            os.pwrite(descriptor, b"a" * BLOCK_SIZE, offset)
        except OSError as error:
            return (
                f"round {round_index + 1}: fallocate was last (size {status.st_size}), but only "
                f"{status.st_blocks * 512} bytes are reserved; the write at {offset} fails: {error}"
            )
    return None


run_test(find_violation)
