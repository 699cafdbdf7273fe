#!/usr/bin/env python3
"""After fallocate succeeds, the first write to each block of the range succeeds on a full pool.

A program calls posix_fallocate on an existing 1 MiB file and keeps its descriptor. A second
descriptor does the same and is closed. Then the pool fills. The program's 4 KiB writes into the
range must succeed.

With --control, there is no second descriptor.
"""

import os
import time

from harness.files import write_unbuffered
from harness.library_cluster import run_test
from harness.system_calls import get_errno_name

FILE_SIZE = 1 << 20
BLOCK = b"x" * 4096


def find_violation(cluster, is_control):
    cluster.make_pool("--size", "64M")
    mount = cluster.start_host("host", cluster.pool_path)
    path = f"{mount.path}/file"
    write_unbuffered(path, b"o" * FILE_SIZE)
    descriptor = os.open(path, os.O_WRONLY)
    os.posix_fallocate(descriptor, 0, FILE_SIZE)
    if not is_control:
        second_descriptor = os.open(path, os.O_WRONLY)
        os.posix_fallocate(second_descriptor, 0, FILE_SIZE)
        os.close(second_descriptor)
    time.sleep(0.5)

    filler_descriptor = os.open(f"{mount.path}/filler", os.O_CREAT | os.O_WRONLY)
    for chunk in (BLOCK * 256, BLOCK):
        for _ in range(20000):
            if get_errno_name(os.write, filler_descriptor, chunk):
                break

    for offset in range(0, FILE_SIZE, len(BLOCK)):
        error_name = get_errno_name(os.pwrite, descriptor, BLOCK, offset)
        if error_name:
            return f"the first write at offset {offset} after fallocate gives {error_name}"
    return None


run_test(find_violation, uses_one_cpu=True)
