#!/usr/bin/env python3
"""One host exchanges two directories, one of which has a tmpfs mounted below it, while another
process of that host uses both names. Expected: EBUSY in either order, and the tmpfs stays mounted.
The exchange succeeds after the unmount. With --control, there is no tmpfs.
"""
import ctypes
import os

from harness.mount_cluster import run_test
from submount_steps import check_refused_renames, mount_tmpfs, unmount_tmpfs

AT_FDCWD = -100
RENAME_EXCHANGE = 2


def exchange_names(source, target):
    libc = ctypes.CDLL(None, use_errno=True)
    if libc.renameat2(AT_FDCWD, source.encode(), AT_FDCWD, target.encode(), RENAME_EXCHANGE):
        raise OSError(ctypes.get_errno(), "renameat2(RENAME_EXCHANGE) failed")


def test(cluster, is_control):
    (mount,) = cluster.start_hosts(1)
    first, second = f"{mount}/first", f"{mount}/second"
    os.makedirs(f"{first}/scratch")
    os.mkdir(second)

    def look_up_repeatedly():
        while True:
            for path in (first, second):
                os.path.exists(path)

    cluster.start_child(look_up_repeatedly)
    if not is_control:
        mount_tmpfs(f"{first}/scratch")
        for source, target in ((first, second), (second, first)):
            if failure := check_refused_renames(source, target, f"{first}/scratch", exchange_names):
                return failure
        unmount_tmpfs(f"{first}/scratch")
    exchange_names(first, second)
    if (names := [os.listdir(first), os.listdir(second)]) != [[], ["scratch"]]:
        return f"the exchanged directories list {names}"
    return None


run_test(test)
