#!/usr/bin/env python3
"""A program's rename("output/result", "archive/latest") fails in an outage. After the outage has
ended, another host renames `output` to `archive` and creates a new `output/result`. The program's
repetition of the call must succeed. With --control, it makes no call in the outage."""
import concurrent.futures
import ctypes
import errno
import os
import signal

from harness.files import write_file
from harness.operator_cluster import run_test
from harness.waiting import wait_until

SYS_RENAME = 82
libc = ctypes.CDLL(None, use_errno=True)


def rename_file(source, target):
    """Sets all six argument registers, as a loop in C leaves them equal. Returns an errno name."""
    if libc.syscall(SYS_RENAME, source, target, *[ctypes.c_long(0)] * 4) == 0:
        return None
    return errno.errorcode[ctypes.get_errno()]


def check_behaviour(fixture):
    url, server = fixture.serve_pool(fixture.create_pool("pool"))
    first = fixture.mount_pool(url, "--reconnect-timeout", "1s")
    second = fixture.mount_pool(url, "--reconnect-timeout", "never")
    os.mkdir(f"{first}/output")
    write_file(f"{first}/output/result", b"old")
    paths = f"{first}/output/result".encode(), f"{first}/archive/latest".encode()

    def rotate_directory():
        os.rename(f"{second}/output", f"{second}/archive")
        os.mkdir(f"{second}/output")
        write_file(f"{second}/output/result", b"new")

    with concurrent.futures.ThreadPoolExecutor(1) as executor:

        def can_reach_pool():
            """Uses another thread than the program's."""
            return executor.submit(os.statvfs, first).exception() is None

        server.send_signal(signal.SIGSTOP)
        os.waitpid(server.pid, os.WUNTRACED)
        if not wait_until(lambda: not can_reach_pool(), 10):
            raise RuntimeError("statvfs() does not fail in the outage")
        if not fixture.is_control and not rename_file(*paths):
            raise RuntimeError("rename() does not fail in the outage")
        server.send_signal(signal.SIGCONT)
        if not wait_until(can_reach_pool, 15):
            raise RuntimeError("the mount has not reconnected within 15 s")
        executor.submit(rotate_directory).result()
    if error_name := rename_file(*paths):
        return f"a rename() that starts after the end of the outage gives {error_name}"


run_test(check_behaviour)
