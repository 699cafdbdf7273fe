#!/usr/bin/env python3
"""Under a flock, one host appends records to a file, and another updates its header through a
mapping. No confirmed record may change (P1), also while a further process of the mapping host calls
fchmod on the file, or futimens with --variant futimens. With --control, that process uses another
file.
"""
import ctypes
import fcntl
import mmap
import os
import time

from harness.files import write_file
from harness.mount_cluster import run_test
from harness.verdict import SetupError

LIBC = ctypes.CDLL(None, use_errno=True)
LIBC.mmap.restype = ctypes.c_void_p
RECORD = b"R" * 16


def set_attributes_repeatedly(path, variant):
    descriptor = os.open(path, os.O_RDONLY | os.O_CREAT)
    for _ in range(10**8):
        os.utime(descriptor) if variant == "futimens" else os.fchmod(descriptor, 0o644)


def append_and_store(first, second):
    mapped, appender = os.open(f"{first}/file", os.O_RDWR), os.open(
        f"{second}/file", os.O_WRONLY | os.O_APPEND
    )
    reader = os.open(f"{second}/file", os.O_RDONLY)
    address = LIBC.mmap(None, 4096, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, mapped, 0)
    deadline = time.monotonic() + 40
    for index in range(10**7):
        if time.monotonic() > deadline:
            return 0
        fcntl.flock(appender, fcntl.LOCK_EX)
        if index % 200 == 0:
            os.ftruncate(appender, 16)
        assert os.write(appender, RECORD) == 16
        fcntl.flock(appender, fcntl.LOCK_UN)
        fcntl.flock(mapped, fcntl.LOCK_EX)
        ctypes.memset(address, index % 255 + 1, 1)
        fcntl.flock(mapped, fcntl.LOCK_UN)
        records = os.pread(reader, 4096, 16)
        if records != RECORD * (index % 200 + 1):
            sync_result = LIBC.msync(ctypes.c_void_p(address), 4096, 4)
            print(
                f"round {index}: {records.count(0)} of {len(records)} appended bytes are zero;"
                f" msync returns {sync_result}"
            )
            return 1


def test_records(cluster, is_control):
    first, second = cluster.start_hosts(2)
    write_file(f"{first}/file", b"h" * 16)
    cluster.start_child(
        set_attributes_repeatedly,
        f"{first}/{'other' if is_control else 'file'}",
        cluster.arguments.variant,
    )
    status = cluster.wait_for_child(cluster.start_child(append_and_store, first, second))
    if status not in (0, 1):
        raise SetupError(f"the writing process ended with status {status}")
    if status == 1:
        return "a confirmed append was replaced by zeros"


run_test(test_records)
