#!/usr/bin/env python3
"""After fallocate() of a written range, its first overwrite must succeed on a full pool.

The range is overwritten in calls of 128 KiB, which may be short. The control uses calls of 4 KiB.
"""

import os

from harness.library_cluster import run_test
from full_pool_steps import fill_data_heap

FILE_SIZE = 1 << 20


def find_violation(cluster, is_control):
    cluster.make_pool("--size", "128M")
    mount_point = cluster.start_mount("host0", cluster.pool_path)
    write_size = 4096 if is_control else 128 << 10
    with open(f"{mount_point}/file", "w+b", buffering=0) as file:
        file.write(b"a" * FILE_SIZE)
        os.posix_fallocate(file.fileno(), 0, FILE_SIZE)
        fill_data_heap(f"{mount_point}/filler")
        offset = 0
        while offset < FILE_SIZE:
            size = min(write_size, FILE_SIZE - offset)
            try:
                offset += os.pwrite(file.fileno(), b"b" * size, offset)
            except OSError as error:
                return f"the first write of {size} reserved bytes at offset {offset} fails: {error}"
    return None


run_test(find_violation)
