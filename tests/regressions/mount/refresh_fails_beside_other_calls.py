#!/usr/bin/env python3
"""While another host appends, each kind of call that changes or uses the kernel's attributes runs
in its own process. None may fail, or miss a confirmed append. With --control, no host appends.
"""
import fcntl
import mmap
import os
import time

from harness.files import write_file
from harness.mount_cluster import run_test

confirmed_size = memoryview(mmap.mmap(-1, 8)).cast("q")


def check_size(get_size):
    min_size = confirmed_size[0]
    assert (size := get_size()) >= min_size, f"size {size} after an append up to {min_size}"


def read_last_byte(path, _):
    offset = confirmed_size[0] - 1
    with open(path, "rb") as file, open(os.memfd_create("output"), "rb") as output:
        os.sendfile(output.fileno(), file.fileno(), offset, 1)
        assert (data := os.pread(output.fileno(), 1, 0)) == b"x", f"{data} at offset {offset}"


def move_link(path, _):
    os.link(path, f"{path}.link")
    os.rename(f"{path}.link", f"{path}.moved")
    os.unlink(f"{path}.moved")


CALLS = (
    lambda path, file: check_size(lambda: os.stat(path).st_size),
    lambda path, file: check_size(lambda: os.lseek(file, 0, os.SEEK_END)),
    lambda path, file: os.fchmod(file, 0o600 | time.time_ns() >> 10 & 0o44),
    lambda path, file: os.utime(file),
    lambda path, file: os.setxattr(file, "user.name", b"value"),
    lambda path, file: os.pwrite(file, b"x", 0),
    lambda path, file: os.pwritev(file, [b"x"], 0, os.RWF_APPEND),
    lambda path, file: os.posix_fallocate(file, 0, 1),
    lambda path, file: (fcntl.flock(file, fcntl.LOCK_EX), fcntl.flock(file, fcntl.LOCK_UN)),
    read_last_byte,
    move_link,
)


def repeat_call(call, path, deadline):
    descriptor = os.open(path, os.O_WRONLY)
    while time.monotonic() < deadline:
        call(path, descriptor)


def test_calls(cluster, is_control):
    first, second = cluster.start_hosts(2, mount_options=["--allow-other"])
    write_file(f"{second}/file", b"x")
    confirmed_size[0], deadline = 1, time.monotonic() + 8
    pids = [cluster.start_child(repeat_call, call, f"{first}/file", deadline) for call in CALLS]
    appender = os.open(f"{second}/file", os.O_WRONLY | os.O_APPEND)
    while not is_control and time.monotonic() < deadline:
        os.write(appender, b"x" * 100)
        confirmed_size[0] = os.fstat(appender).st_size
        time.sleep(0.001)
    failed_calls = [index for index, pid in enumerate(pids) if cluster.wait_for_child(pid) != 0]
    if failed_calls:
        return f"the calls with the indices {failed_calls} failed"


run_test(test_calls)
