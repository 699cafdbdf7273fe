#!/usr/bin/env python3
"""After open and fstat, a mapping and sendfile reach the end of the file that fstat has shown (P2),
also if another host has extended the file before, and other processes of this host call access()
and sendfile() on it. No write overlaps. With --control, they use another file.
"""
import mmap
import os
import time

from harness.files import write_file
from harness.load_cluster import run_test

STEP = 4096


def check_access_repeatedly(path):
    for _ in range(10**8):
        os.access(path, os.R_OK)


def send_file_repeatedly(path):
    source, sink = os.open(path, os.O_RDONLY), os.memfd_create("sink")
    for _ in range(10**8):
        os.lseek(sink, 0, os.SEEK_SET)
        os.sendfile(sink, source, 0, 1 << 20)


def test_size(cluster, is_control):
    cluster.create_pool()
    writer_host, reader_host = cluster.start_host(), cluster.start_host()
    for name in ("file", "other"):
        write_file(f"{writer_host}/{name}", b"x" * STEP)
    for function in (check_access_repeatedly, send_file_repeatedly):
        cluster.start_child(function, f"{reader_host}/{'other' if is_control else 'file'}")
    writer, sink = os.open(f"{writer_host}/file", os.O_WRONLY), os.memfd_create("sink")
    size, deadline, fault_count, short_count = STEP, time.monotonic() + 5, 0, 0
    while time.monotonic() < deadline and size < 150 << 20:
        size += os.pwrite(writer, b"x" * STEP, size)
        with open(f"{reader_host}/file", "rb", buffering=0) as file:
            assert os.fstat(file.fileno()).st_size == size
            if size // STEP % 2:
                os.lseek(sink, 0, os.SEEK_SET)
                short_count += os.sendfile(sink, file.fileno(), size - STEP, STEP) != STEP
                continue
            with mmap.mmap(file.fileno(), STEP, prot=mmap.PROT_READ, offset=size - STEP) as mapping:
                try:
                    os.pwrite(
                        sink, mapping, 0
                    )  # The kernel loads the page, so a SIGBUS becomes EFAULT.
                except OSError:
                    fault_count += 1
    if fault_count or short_count:
        return (
            f"of {size // STEP - 1} reads below the size from fstat, {fault_count} page faults"
            f" failed (SIGBUS), and {short_count} sendfile calls gave a false end of the file"
        )


run_test(test_size)
