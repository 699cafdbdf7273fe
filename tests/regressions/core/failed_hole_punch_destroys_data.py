#!/usr/bin/env python3
"""An fallocate(FALLOC_FL_PUNCH_HOLE) that is refused with ENOSPC must leave the file's content
unchanged.

The file is 4 MiB of the base image, the data heap is full, and the hole ends inside a block.
The control leaves the data heap empty.
"""

import ctypes
import errno
import os

from harness.library_cluster import run_test
from full_pool_steps import fill_data_heap

PUNCH_HOLE_MODE = 3
HOLE_SIZE = (3 << 20) + 100


def find_violation(cluster, is_control):
    base_directory = os.path.join(cluster.directory, "base")
    os.mkdir(base_directory)
    content = b"x" * (4 << 20)
    with open(os.path.join(base_directory, "file"), "wb") as output:
        output.write(content)
    cluster.make_pool("--size", "64M", "--base", base_directory)
    mount_point = cluster.start_mount("host0", cluster.pool_path)
    if not is_control:
        fill_data_heap(os.path.join(mount_point, "filler"))
    libc = ctypes.CDLL(None, use_errno=True)
    with open(os.path.join(mount_point, "file"), "r+b", buffering=0) as file:
        status = libc.fallocate(
            file.fileno(), PUNCH_HOLE_MODE, ctypes.c_int64(0), ctypes.c_int64(HOLE_SIZE)
        )
        error_code = ctypes.get_errno()
    with open(os.path.join(cluster.start_mount("host1", cluster.pool_path), "file"), "rb") as file:
        actual = file.read()
    if actual == (bytes(HOLE_SIZE) + content[HOLE_SIZE:] if status == 0 else content):
        return None
    outcome = "succeeded" if status == 0 else f"failed with {errno.errorcode[error_code]}"
    return (
        f"the punch of {HOLE_SIZE} bytes {outcome}, and {actual.count(0)} bytes of the file are now"
        " zero"
    )


run_test(find_violation)
