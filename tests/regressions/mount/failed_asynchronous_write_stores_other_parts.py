#!/usr/bin/env python3
"""The pool is full, and only the second MiB of an AIO write has reserved blocks. A write that gives
an error must store nothing. With --control, neither MiB has reserved blocks.
"""
import errno
import os

from harness.files import read_file
from harness.mount_cluster import run_test
from harness.system_calls import get_errno_name
from harness.verdict import SetupError
from asynchronous_steps import AioWrite

PART_SIZE = 1 << 20


def test_write(cluster, is_control):
    (mount_point,) = cluster.start_hosts(1, size="64M")
    descriptor = os.open(f"{mount_point}/file", os.O_WRONLY | os.O_CREAT | os.O_DIRECT)
    os.ftruncate(descriptor, 2 * PART_SIZE)
    if not is_control:
        os.posix_fallocate(descriptor, PART_SIZE, PART_SIZE)
    filler = os.open(f"{mount_point}/filler", os.O_WRONLY | os.O_CREAT)
    while get_errno_name(os.write, filler, bytes(64 << 10)) != "ENOSPC":
        pass
    result = AioWrite(descriptor, b"x" * 2 * PART_SIZE, 0).wait_for_result()
    if result != -errno.ENOSPC:
        raise SetupError(f"the write to a full pool returns {result}")
    if stored_size := read_file(f"{mount_point}/file").count(b"x"):
        return f"the write gives ENOSPC, but has stored {stored_size} bytes"


run_test(test_write)
