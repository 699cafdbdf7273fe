#!/usr/bin/env python3
"""After fallocate(), the first write to each block of its range must succeed on a full pool.

One descriptor reserves 4 KiB, writes 32 MiB, and reserves those 32 MiB. The pool is then filled,
and each second block is written once. The control omits the first fallocate().
"""

import os

from harness.library_cluster import run_test
from full_pool_steps import fill_data_heap

BLOCK_SIZE = 4096
FILE_SIZE = 32 << 20


def find_violation(cluster, is_control):
    cluster.make_pool("--size", "128M")
    mount_point = cluster.start_mount("host0", cluster.pool_path)
    with open(f"{mount_point}/file", "w+b", buffering=0) as file:
        if not is_control:
            os.posix_fallocate(file.fileno(), 0, BLOCK_SIZE)
        file.write(b"a" * FILE_SIZE)
        os.posix_fallocate(file.fileno(), 0, FILE_SIZE)
        fill_data_heap(f"{mount_point}/filler")
        for offset in range(0, FILE_SIZE, 2 * BLOCK_SIZE):
            try:
                os.pwrite(file.fileno(), b"b" * BLOCK_SIZE, offset)
            except OSError as error:
                return f"the first write to reserved block {offset // BLOCK_SIZE} fails: {error}"
    return None


run_test(find_violation)
