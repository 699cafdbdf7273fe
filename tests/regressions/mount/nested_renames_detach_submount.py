#!/usr/bin/env python3
"""One host renames a directory that has a tmpfs below it, while its other processes look it up and
rename its parent. Expected: both renames give EBUSY, and the tmpfs stays mounted. Both succeed
after the unmount. With --control, there is no tmpfs.
"""
import os

from harness.mount_cluster import run_test
from harness.system_calls import get_errno_name
from submount_steps import check_refused_renames, mount_tmpfs, unmount_tmpfs


def test(cluster, is_control):
    (mount,) = cluster.start_hosts(1)
    os.chdir(mount)
    scratch = f"{mount}/parent0/child0/scratch"
    os.makedirs(scratch)
    parent = os.open("parent0", os.O_PATH)

    def look_up_repeatedly():
        while True:
            for name in ("child0", "child1"):
                os.access(name, os.F_OK, dir_fd=parent)

    def rename_parent_repeatedly():
        while get_errno_name(os.rename, "parent0", "parent1") == "EBUSY":
            pass
        for _ in range(100):
            os.rename("parent1", "parent0")
            os.rename("parent0", "parent1")

    if not is_control:
        mount_tmpfs(scratch)
    cluster.start_child(look_up_repeatedly)
    renamer_pid = cluster.start_child(rename_parent_repeatedly)
    if not is_control:
        if failure := check_refused_renames("parent0/child0", "parent0/child1", scratch):
            return failure
        unmount_tmpfs(scratch)
    for index in range(200):
        source, target = f"child{index % 2}", f"child{1 - index % 2}"
        os.rename(source, target, src_dir_fd=parent, dst_dir_fd=parent)
    if cluster.wait_for_child(renamer_pid) != 0:
        return "a rename of the parent failed after the unmount"
    return None


run_test(test)
