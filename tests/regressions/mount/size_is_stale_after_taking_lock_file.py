#!/usr/bin/env python3
"""A file's size and pages are current after taking a lock. One host appends a page under a lock
file. Another takes that lock, and then loads the new page through its read-only mapping, which must
not raise SIGBUS. With --control, it has loaded the first page before.
"""
import ctypes
import fcntl
import mmap
import os

from harness.files import write_file
from harness.mount_cluster import run_test

LIBC = ctypes.CDLL(None, use_errno=True)
LIBC.mmap.restype = ctypes.c_void_p


def load_appended_page(first, second, is_control):
    locks = [os.open(f"{host}/lock", os.O_RDWR | os.O_CREAT) for host in (first, second)]
    address = LIBC.mmap(
        None, 1 << 20, mmap.PROT_READ, mmap.MAP_SHARED, os.open(f"{first}/file", os.O_RDONLY), 0
    )
    if is_control:
        ctypes.string_at(address, 1)
    fcntl.flock(locks[1], fcntl.LOCK_EX)
    os.write(os.open(f"{second}/file", os.O_WRONLY | os.O_APPEND), b"b" * 4096)
    fcntl.flock(locks[1], fcntl.LOCK_UN)
    fcntl.flock(locks[0], fcntl.LOCK_EX)
    assert ctypes.string_at(address + 4096, 4) == b"bbbb"


def test_size(cluster, is_control):
    first, second = cluster.start_hosts(2)
    write_file(f"{second}/file", b"a" * 4096)
    status = cluster.wait_for_child(
        cluster.start_child(load_appended_page, first, second, is_control)
    )
    if status != 0:
        return f"the loading process ended with status {status}"


run_test(test_size)
