#!/usr/bin/env python3
"""One host exchanges two directories, one of which has a tmpfs mounted below it, while another
process of that host uses both names. Expected: the tmpfs stays mounted. With --control, that
process is left out.
"""
import ctypes
import os
import subprocess

from posix_harness import SetupError, read_file, run_test

AT_FDCWD = -100
CLONE_NEWNS = 0x20000
RENAME_EXCHANGE = 2


def test(cluster, is_control):
    libc = ctypes.CDLL(None)
    if libc.unshare(CLONE_NEWNS):
        raise SetupError("unshare(CLONE_NEWNS) failed")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    (mount,) = cluster.start_hosts(1)
    first, second = f"{mount}/first".encode(), f"{mount}/second".encode()
    os.makedirs(first + b"/scratch")
    os.mkdir(second)
    subprocess.run(["mount", "-t", "tmpfs", "scratch", first + b"/scratch"], check=True)

    def look_up_repeatedly():
        while True:
            for path in (first, second):
                os.path.exists(path)

    if not is_control:
        cluster.start_child(look_up_repeatedly)
    for exchange_count in range(1, 301):
        if libc.renameat2(AT_FDCWD, first, AT_FDCWD, second, RENAME_EXCHANGE):
            raise SetupError("renameat2(RENAME_EXCHANGE) failed")
        first, second = second, first
        if first + b"/scratch " not in read_file("/proc/self/mountinfo"):
            return f"the tmpfs is unmounted after {exchange_count} exchanges"
    return None


run_test(test)
