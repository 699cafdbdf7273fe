#!/usr/bin/env python3
"""On a full pool a write succeeds or fails with ENOSPC, and meanwhile the mount serves other
programs (P5). No host is paused, so nothing may wait for a timeout. Here the writer has
preallocated and written its file, and another program has done an fallocate on it and closed it.
With --control, that other program does not run.
"""
import errno
import mmap
import os
import time

from harness.files import read_file, write_file
from harness.load_cluster import run_test

FILE_SIZE, WRITE_COUNT, STALL_SECONDS = 65536, 4, 1.5
stall_count = memoryview(mmap.mmap(-1, 8)).cast("q")


def count_stalled_reads(path):
    for _ in range(10**6):
        start = time.monotonic()
        read_file(path)
        stall_count[0] += time.monotonic() - start > STALL_SECONDS
        time.sleep(0.05)


def fill_pool(path):
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    for size in (1 << 20, 1 << 16, 4096):
        try:
            for _ in range(10**5):
                os.write(descriptor, b"f" * size)
        except OSError as error:
            assert error.errno == errno.ENOSPC


def test_write(cluster, is_control):
    cluster.create_pool(size="64M")
    host = cluster.start_host()
    write_file(f"{host}/unrelated", b"content")
    writer = os.open(f"{host}/file", os.O_WRONLY | os.O_CREAT)
    os.posix_fallocate(writer, 0, FILE_SIZE)
    os.pwrite(writer, b"a" * FILE_SIZE, 0)
    if not is_control:
        with open(f"{host}/file", "r+b") as other:
            os.posix_fallocate(other.fileno(), 0, FILE_SIZE)
    time.sleep(0.3)
    fill_pool(f"{host}/filler")
    cluster.start_child(count_stalled_reads, f"{host}/unrelated")
    results = []
    for _ in range(WRITE_COUNT):
        time.sleep(0.3)
        start = time.monotonic()
        try:
            result = os.pwrite(writer, b"b" * 16384, 0)
        except OSError as error:
            result = errno.errorcode[error.errno]
        results.append((result, round(time.monotonic() - start, 2)))
    time.sleep(0.3)
    print(f"writes (result, seconds): {results}")
    if stall_count[0] > 1:
        return (
            f"during {WRITE_COUNT} writes, {stall_count[0]} reads of an unrelated file waited more"
            f" than {STALL_SECONDS} s"
        )


run_test(test_write)
