#!/usr/bin/env python3
"""One host moves a directory that has a tmpfs below it into `parent`, while its other processes
look up the moved directory and rename `parent`. Expected: EBUSY, and the tmpfs stays mounted. The
move succeeds after the unmount. With --control, there is no tmpfs.
"""
import os

from harness.mount_cluster import run_test
from submount_steps import check_refused_renames, mount_tmpfs, unmount_tmpfs


def test_moves(cluster, is_control):
    (mount,) = cluster.start_hosts(1)
    os.chdir(mount)
    os.makedirs("other/child/scratch")
    os.mkdir("parent0")
    source, target = "other/child", f"/proc/self/fd/{os.open('parent0', os.O_PATH)}/child"

    def look_up_repeatedly():
        while True:
            for path in (source, target):
                os.access(path, os.F_OK)

    def rename_parent_repeatedly():
        while True:
            os.rename("parent0", "parent1")
            os.rename("parent1", "parent0")

    cluster.start_child(look_up_repeatedly)
    cluster.start_child(rename_parent_repeatedly)
    if not is_control:
        mount_tmpfs(f"{source}/scratch")
        if failure := check_refused_renames(source, target, f"{source}/scratch"):
            return failure
        unmount_tmpfs(f"{source}/scratch")
    os.rename(source, target)
    if (names := os.listdir(target)) != ["scratch"]:
        return f"the moved directory lists {names}"
    return None


run_test(test_moves)
