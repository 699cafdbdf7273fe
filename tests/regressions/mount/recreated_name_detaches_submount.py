#!/usr/bin/env python3
"""One host renames a directory that has a tmpfs below it and creates a new directory under the old
name (`mv work work.old; mkdir work`), while its other processes look up that name. Expected: EBUSY,
and the tmpfs stays mounted. Both calls succeed after the unmount. With --control, there is no
tmpfs.
"""
import os

from harness.mount_cluster import run_test
from submount_steps import check_refused_renames, mount_tmpfs, unmount_tmpfs

LOOKUP_PROCESS_COUNT = 2


def rotate_directory(source, target):
    os.rename(source, target)
    os.mkdir(source)


def test_rotation(cluster, is_control):
    (mount,) = cluster.start_hosts(1)
    os.chdir(mount)
    os.makedirs("work0/scratch")

    def look_up_repeatedly():
        while True:
            for name in ("work0", "work1"):
                os.access(name, os.F_OK)

    for _ in range(LOOKUP_PROCESS_COUNT):
        cluster.start_child(look_up_repeatedly)
    if not is_control:
        mount_tmpfs("work0/scratch")
        if failure := check_refused_renames("work0", "work1", "work0/scratch", rotate_directory):
            return failure
        unmount_tmpfs("work0/scratch")
    rotate_directory("work0", "work1")
    if (names := [os.listdir("work0"), os.listdir("work1")]) != [[], ["scratch"]]:
        return f"the new and the renamed directory list {names}"
    return None


run_test(test_rotation)
