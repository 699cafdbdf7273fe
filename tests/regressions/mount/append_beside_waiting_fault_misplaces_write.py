#!/usr/bin/env python3
"""A fault on host B waits for the mapping lock of `shared`, whose holder A is paused. Host C
extends the file to 120 bytes. A process of B then opens it, calls fstat(), appends 3 bytes with
RWF_APPEND and writes 3 more. Expected: FIONREAD gives 120, the position after the append is 123,
and the file has 126 bytes. The calls may wait for A. With --control, A is not paused.
"""
import fcntl
import mmap
import os
import struct
import termios
import time

from harness.files import read_file, write_file
from harness.mount_cluster import run_test
from harness.verdict import SetupError
from harness.waiting import wait_or_fail
from handover_steps import map_file, start_lock_holder, wait_for_exit


def test_append(cluster, is_control):
    first, second, third = cluster.start_hosts(3)
    write_file(f"{third}/shared", b"x" * 100)
    start_lock_holder(cluster, f"{first}/shared")
    if not is_control:
        cluster.pause_host(0)
    is_mapped = mmap.mmap(-1, 1)
    results = memoryview(mmap.mmap(-1, 16)).cast("q")

    def load_byte():
        mapping = map_file(f"{second}/shared")
        is_mapped[0] = 1
        return mapping[0]

    def append_and_write():
        descriptor = os.open(f"{second}/shared", os.O_RDWR)
        os.fstat(descriptor)
        (results[0],) = struct.unpack("i", fcntl.ioctl(descriptor, termios.FIONREAD, bytes(4)))
        os.pwritev(descriptor, [b"abc"], -1, os.RWF_APPEND)
        results[1] = os.lseek(descriptor, 0, os.SEEK_CUR)
        os.write(descriptor, b"def")

    cluster.start_child(load_byte)
    wait_or_fail(lambda: is_mapped[0], 20, "the mapping of `shared`")
    time.sleep(1)
    with open(f"{third}/shared", "ab") as file:
        file.write(b"y" * 20)
    pid = cluster.start_child(append_and_write)
    status = wait_for_exit(cluster, pid, 4)
    cluster.resume_host(0)
    if status is None:
        status = wait_for_exit(cluster, pid, 30)
    if status != 0:
        raise SetupError(f"the writer has the exit status {status}")
    content = read_file(f"{third}/shared")
    if list(results) != [120, 123] or content[120:] != b"abcdef":
        return (
            f"FIONREAD gave {results[0]}, the position after the append was {results[1]}, and the"
            f" file has {len(content)} bytes with {content.count(0)} zeros"
        )


run_test(test_append)
