#!/usr/bin/env python3
"""One host, and no two calls overlap. A process punches a hole and stays idle. Another one fills
the hole, appends a copy of it from its mapping, stores zeros there, and calls msync(). Expected:
the zeros are saved. With --control, the pages are loaded before the write from the mapping.
"""
import ctypes
import mmap
import os
import time

from harness.files import read_file, write_file
from harness.mount_cluster import run_test
from harness.system_calls import get_errno_name
from harness.verdict import SetupError

PUNCH_HOLE_KEEP_SIZE = 3
SIZE = 4096


def test(cluster, is_control):
    (mount,) = cluster.start_hosts(1)
    path = f"{mount}/file"
    write_file(path, b"a" * SIZE)
    descriptor = os.open(path, os.O_RDWR)
    ready_output, ready_input = os.pipe()

    def punch_and_sleep():
        if ctypes.CDLL(None).fallocate(
            descriptor, PUNCH_HOLE_KEEP_SIZE, ctypes.c_long(0), ctypes.c_long(SIZE)
        ):
            raise SetupError("fallocate() failed")
        os.write(ready_input, b"x")
        time.sleep(300)

    cluster.start_child(punch_and_sleep)
    os.read(ready_output, 1)
    time.sleep(3)
    os.pwrite(descriptor, b"b" * SIZE, 0)
    mapping = mmap.mmap(descriptor, SIZE)
    if is_control and mapping[:] != b"b" * SIZE:
        raise SetupError("the mapping lacks the written bytes")
    os.pwrite(descriptor, mapping, SIZE)
    mapping[100:108] = bytes(8)
    error = get_errno_name(mapping.flush)
    content = read_file(path)[100:108]
    if error or content != bytes(8):
        return f"msync() has the error {error}, and the file has {content} in place of 8 zeros"
    return None


run_test(test)
