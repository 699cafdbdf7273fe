#!/usr/bin/env python3
"""One host moves a directory that has a tmpfs below it into and out of `parent`, while its other
processes look up the moved directory and rename `parent`. Expected: the tmpfs stays mounted. With
--control, `parent` keeps its name.
"""
import ctypes
import os
import subprocess
import time

from posix_harness import SetupError, read_file, run_test

CLONE_NEWNS = 0x20000
DURATION_SECONDS = 20


def test_moves(cluster, is_control):
    if ctypes.CDLL(None).unshare(CLONE_NEWNS):
        raise SetupError("unshare(CLONE_NEWNS) failed")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    (mount,) = cluster.start_hosts(1)
    os.chdir(mount)
    os.makedirs("parent0/child/scratch")
    os.mkdir("other")
    subprocess.run(["mount", "-t", "tmpfs", "scratch", "parent0/child/scratch"], check=True)
    parents = [os.open(name, os.O_PATH) for name in ("parent0", "other")]

    def look_up_repeatedly():
        while True:
            for parent in parents:
                os.access("child", os.F_OK, dir_fd=parent)

    def rename_parent_repeatedly():
        while True:
            os.rename("parent0", "parent1")
            os.rename("parent1", "parent0")

    cluster.start_child(look_up_repeatedly)
    if not is_control:
        cluster.start_child(rename_parent_repeatedly)
    deadline, index = time.monotonic() + DURATION_SECONDS, 0
    while time.monotonic() < deadline:
        source, target = parents[index % 2], parents[1 - index % 2]
        index += 1
        os.rename("child", "child", src_dir_fd=source, dst_dir_fd=target)
        if b"/scratch " not in read_file("/proc/self/mountinfo"):
            return f"the tmpfs is unmounted after {index} moves"
    return None


run_test(test_moves)
