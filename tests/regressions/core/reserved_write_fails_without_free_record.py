#!/usr/bin/env python3
"""After fallocate(), the first write to each reserved block must succeed on a full pool.

A sparse file is shortened, and then gets a reserved range at its end. Empty files use up the pool's
entries. The control creates no empty files, and fills the data heap instead.
"""

import errno
import os

from harness.library_cluster import run_test
from harness.verdict import SetupError
from full_pool_steps import fill_data_heap

BLOCK_SIZE = 4096
RESERVED_BLOCK_COUNT = 16


def fill_entries(directory):
    """Creates empty files until ENOSPC. Each takes two records, so extended attributes take an odd
    last one.
    """
    for create in (
        lambda path: os.mknod(path, 0o644),
        lambda path: os.setxattr(path, "user.name", b"value"),
    ):
        try:
            for index in range(10_000):
                create(os.path.join(directory, f"file{index}"))
            raise SetupError("the pool did not fill")
        except OSError as error:
            if error.errno != errno.ENOSPC:
                raise


def find_violation(cluster, is_control):
    cluster.make_pool("--size", "64M", "--max-entries", "2000")
    mount_point = cluster.start_mount("host0", cluster.pool_path)
    descriptor = os.open(os.path.join(mount_point, "sparse"), os.O_RDWR | os.O_CREAT)
    for index in range(70):
        os.pwrite(descriptor, b"x" * BLOCK_SIZE, 2 * index * BLOCK_SIZE)
    size = 2 * 36 * BLOCK_SIZE
    os.ftruncate(descriptor, size)
    os.posix_fallocate(descriptor, size, RESERVED_BLOCK_COUNT * BLOCK_SIZE)
    fill_data_heap(os.path.join(mount_point, "filler")) if is_control else fill_entries(mount_point)
    errors = []
    for index in range(RESERVED_BLOCK_COUNT):
        try:
            os.pwrite(descriptor, b"y" * BLOCK_SIZE, size + index * BLOCK_SIZE)
        except OSError as error:
            errors.append(errno.errorcode[error.errno])
    os.close(descriptor)
    return (
        errors
        and f"{len(errors)} of {RESERVED_BLOCK_COUNT} first writes to reserved blocks fail with "
        f"{set(errors)}"
    )


run_test(find_violation)
