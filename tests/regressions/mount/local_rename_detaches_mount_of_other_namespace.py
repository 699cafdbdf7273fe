#!/usr/bin/env python3
"""A host renames a directory from name N to name N+1, while its other processes use both names.
While a tmpfs is below it, which only another mount namespace has, the rename gives EBUSY, and the
tmpfs stays mounted. After the unmount, no lookup of name N gives EINTR, or succeeds after another
host has shown name N+1. With --control there is no tmpfs.
"""
import ctypes
import mmap
import os
import signal
import subprocess

from harness.mount_cluster import run_test
from harness.system_calls import get_errno_name
from harness.verdict import SetupError
from harness.waiting import wait_or_fail
from submount_steps import check_refused_renames, mount_tmpfs, unmount_tmpfs

CLONE_NEWNS = 0x20000
RENAME_COUNT = 300
STARTING, MOUNTED, CHECKED, UNMOUNTED = range(4)


def test(cluster, is_control):
    first, second = cluster.start_hosts(2)
    scratch = f"{first}/name 1000/scratch"
    os.makedirs(scratch)
    shared_index = memoryview(mmap.mmap(-1, 8)).cast("q")
    shared_index[0] = 1000
    shared_state = mmap.mmap(-1, 1)

    def hold_mount():
        if ctypes.CDLL(None).unshare(CLONE_NEWNS):
            raise SetupError("unshare(CLONE_NEWNS) failed")
        subprocess.run(["mount", "--make-rprivate", "/"], check=True)
        # The daemon then has this namespace's table from before the mount.
        os.mkdir(f"{first}/unrelated")
        os.rename(f"{first}/unrelated", f"{first}/renamed")
        mount_tmpfs(scratch)
        shared_state[0] = MOUNTED
        wait_or_fail(lambda: shared_state[0] == CHECKED, 90, "the refused renames")
        unmount_tmpfs(scratch)
        shared_state[0] = UNMOUNTED
        signal.pause()

    def look_up_repeatedly():
        while (index := shared_index[0]) < 1000 + RENAME_COUNT:
            is_renamed = os.access(f"{second}/name {index + 1}", os.F_OK)
            error = get_errno_name(os.stat, f"{first}/name {index}/scratch")
            expected_errors = ["ENOENT"] + [None] * (not is_renamed)
            if error not in expected_errors:
                print(f"stat() of name {index} gave {error}, expected one of {expected_errors}")
                return 1

    reader_pids = [cluster.start_child(look_up_repeatedly) for _ in range(2)]
    if not is_control:
        holder_pid = cluster.start_child(hold_mount)
        wait_or_fail(lambda: shared_state[0] == MOUNTED, 30, "the mount of the tmpfs")
        directory, empty_directory = f"{first}/name 1000", f"{first}/renamed"
        tmpfs_path = f"/proc/{holder_pid}/root{scratch}"
        for source, target in (
            (directory, f"{first}/name 1001"),
            (directory, empty_directory),
            (empty_directory, scratch),
        ):
            if failure := check_refused_renames(source, target, tmpfs_path):
                return failure
        shared_state[0] = CHECKED
        wait_or_fail(lambda: shared_state[0] == UNMOUNTED, 30, "the unmount of the tmpfs")
    for index in range(1000, 1000 + RENAME_COUNT):
        os.rename(f"{first}/name {index}", f"{first}/name {index + 1}")
        shared_index[0] = index + 1
    if any(cluster.wait_for_child(pid) for pid in reader_pids):
        return "a lookup of the old name gave a wrong result"
    return None


run_test(test, "tcp")
