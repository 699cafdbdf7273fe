#!/usr/bin/env python3
"""A host renames a directory from name N to name N+1, while its other processes use both names.
A tmpfs below it, which only another mount namespace has, stays mounted. No lookup of name N
succeeds after another host has shown name N+1. With --control there is no tmpfs, and no lookup
gives EINTR.
"""
import ctypes
import mmap
import os
import signal
import subprocess

from posix_harness import SetupError, get_errno_name, read_file, run_test, wait_until

CLONE_NEWNS = 0x20000
RENAME_COUNT = 300


def test(cluster, is_control):
    first, second = cluster.start_hosts(2)
    os.makedirs(f"{first}/name 1000/scratch")
    shared_index = memoryview(mmap.mmap(-1, 8)).cast("q")

    def hold_mount():
        if ctypes.CDLL(None).unshare(CLONE_NEWNS):
            raise SetupError("unshare(CLONE_NEWNS) failed")
        subprocess.run(["mount", "--make-rprivate", "/"], check=True)
        if not is_control:
            subprocess.run(
                ["mount", "-t", "tmpfs", "scratch", f"{first}/name 1000/scratch"], check=True
            )
        shared_index[0] = 1000
        signal.pause()

    def look_up_repeatedly():
        while (index := shared_index[0]) < 1000 + RENAME_COUNT:
            is_renamed = os.access(f"{second}/name {index + 1}", os.F_OK)
            error = get_errno_name(os.stat, f"{first}/name {index}/scratch")
            expected_errors = ["ENOENT"] + ["EINTR"] * (not is_control) + [None] * (not is_renamed)
            if error not in expected_errors:
                print(f"stat() of name {index} gave {error}, expected one of {expected_errors}")
                return 1

    holder_pid = cluster.start_child(hold_mount)
    wait_until(lambda: shared_index[0], 30, "the mount of the tmpfs")
    reader_pids = [cluster.start_child(look_up_repeatedly) for _ in range(2)]
    for index in range(1000, 1000 + RENAME_COUNT):
        os.rename(f"{first}/name {index}", f"{first}/name {index + 1}")
        shared_index[0] = index + 1
        if not is_control and b"/scratch " not in read_file(f"/proc/{holder_pid}/mountinfo"):
            return f"the tmpfs is unmounted after the rename of name {index}"
    if any(cluster.wait_for_child(pid) for pid in reader_pids):
        return "a lookup of the old name gave a wrong result"
    return None


run_test(test, "tcp")
