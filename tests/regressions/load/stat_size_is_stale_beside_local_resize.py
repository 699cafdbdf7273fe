#!/usr/bin/env python3
"""After a write that extends a file has returned on one host, stat and fstat on another host show
the new size (P2). That also holds while a process of the second host calls fallocate or ftruncate
for exactly that size, which changes no size. With --control, that process resizes another file.
"""
import mmap
import os
import random
import time

from harness.files import write_file
from harness.load_cluster import run_test

requested_size, finished_size = memoryview(mmap.mmap(-1, 8)).cast("q"), memoryview(
    mmap.mmap(-1, 8)
).cast("q")


def delay_randomly():
    deadline = time.perf_counter() + random.random() * 6e-5
    while time.perf_counter() < deadline:
        pass


def resize_on_request(path):
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)
    while True:  # The harness ends this process after at most 110 s.
        size = requested_size[0]
        if size != finished_size[0]:
            delay_randomly()
            (
                os.posix_fallocate(descriptor, size - 1, 1)
                if size & 2
                else os.ftruncate(descriptor, size)
            )
            finished_size[0] = size


def test_size(cluster, is_control):
    cluster.create_pool()
    writer_host, reader_host = cluster.start_host(), cluster.start_host()
    write_file(f"{writer_host}/file", b"")
    cluster.start_child(resize_on_request, f"{reader_host}/{'other' if is_control else 'file'}")
    writer, reader = os.open(f"{writer_host}/file", os.O_WRONLY), os.open(
        f"{reader_host}/file", os.O_RDONLY
    )
    size, deadline, wrong_results = 0, time.monotonic() + 4, []
    while time.monotonic() < deadline:
        size += os.pwrite(writer, b"x", size)
        requested_size[0] = size
        delay_randomly()
        status = os.fstat(reader) if size % 2 else os.stat(f"{reader_host}/file")
        if status.st_size != size:
            wrong_results.append((size, status.st_size))
        while finished_size[0] != size:
            pass
    if os.pread(reader, size + 1, 0) != b"x" * size:
        return "the content differs from the confirmed writes"
    if wrong_results:
        return (
            f"{len(wrong_results)} of {size} calls returned an old size; (expected, actual):"
            f" {wrong_results[:3]}"
        )


run_test(test_size)
