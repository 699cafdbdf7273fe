#!/usr/bin/env python3
"""A process extends a file or punches a hole, and makes no further call. Another host then writes
into that range, and a mapping stores zeros over it. They are saved without an error. With
--control, the other host writes zeros too.
"""
import ctypes
import mmap
import os

from harness.files import read_file, write_file
from harness.mount_cluster import run_test
from harness.system_calls import get_errno_name

PUNCH_HOLE = 3


def punch_hole(descriptor):
    ctypes.CDLL(None).fallocate(descriptor, PUNCH_HOLE, ctypes.c_long(8), ctypes.c_long(8))


def test_stores(cluster, is_control):
    first, second = cluster.start_hosts(2)
    for name, size, call in (
        ("fallocate", 8, lambda descriptor: os.posix_fallocate(descriptor, 0, 16)),
        ("ftruncate", 8, lambda descriptor: os.ftruncate(descriptor, 16)),
        ("punch", 16, punch_hole),
    ):
        write_file(f"{second}/{name}", b"." * 16)
        descriptor = os.open(f"{first}/{name}", os.O_RDWR)
        mapping = mmap.mmap(descriptor, 0)
        os.ftruncate(descriptor, size)
        call(descriptor)
        os.pwrite(os.open(f"{second}/{name}", os.O_WRONLY), bytes(8) if is_control else b"x" * 8, 8)
        mapping[8:] = bytes(8)
        result = get_errno_name(mapping.flush), read_file(f"{second}/{name}")
        if result != (None, b"." * 8 + bytes(8)):
            return f"after {name}, msync gave {result[0]}, and the file has {result[1]}"


run_test(test_stores)
