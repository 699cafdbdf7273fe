#!/usr/bin/env python3
"""One host renames a directory that has a tmpfs below it, while its other processes look it up and
rename its parent. Expected: the tmpfs stays mounted. With --control, the parent keeps its name.
"""
import ctypes
import os
import subprocess

from posix_harness import SetupError, read_file, run_test

CLONE_NEWNS = 0x20000


def test(cluster, is_control):
    if ctypes.CDLL(None).unshare(CLONE_NEWNS):
        raise SetupError("unshare(CLONE_NEWNS) failed")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    (mount,) = cluster.start_hosts(1)
    os.makedirs(f"{mount}/parent0/child0/scratch")
    subprocess.run(
        ["mount", "-t", "tmpfs", "scratch", f"{mount}/parent0/child0/scratch"], check=True
    )
    parent = os.open(f"{mount}/parent0", os.O_PATH)

    def look_up_repeatedly():
        while True:
            for name in ("child0", "child1"):
                os.access(name, os.F_OK, dir_fd=parent)

    def rename_parent_repeatedly():
        while True:
            os.rename(f"{mount}/parent0", f"{mount}/parent1")
            os.rename(f"{mount}/parent1", f"{mount}/parent0")

    cluster.start_child(look_up_repeatedly)
    if not is_control:
        cluster.start_child(rename_parent_repeatedly)
    for index in range(2000):
        source, target = f"child{index % 2}", f"child{1 - index % 2}"
        os.rename(source, target, src_dir_fd=parent, dst_dir_fd=parent)
        if b"/scratch " not in read_file("/proc/self/mountinfo"):
            return f"the tmpfs is unmounted after {index + 1} renames"
    return None


run_test(test)
