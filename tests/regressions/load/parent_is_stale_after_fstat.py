#!/usr/bin/env python3
"""After fstat() of a directory that another host has moved, `..` is its new parent.

Other processes of the same host look up its old and new path, and create files in both parents,
except with --control.
"""
import os
import time

from harness.load_cluster import run_test


def test(cluster, is_control):
    cluster.create_pool()
    first, second = cluster.start_host(), cluster.start_host()
    os.makedirs(f"{first}/a/child")
    os.mkdir(f"{first}/b")
    inode_numbers = {name: os.stat(f"{first}/{name}").st_ino for name in "ab"}

    def look_up_paths():
        while True:
            for name in "ab":
                os.path.exists(f"{first}/{name}/child")

    def create_files():
        while True:
            for name in "ab":
                os.close(os.open(f"{first}/{name}/file", os.O_CREAT))
                os.unlink(f"{first}/{name}/file")

    if not is_control:
        cluster.start_child(create_files)
        cluster.start_child(look_up_paths)
    descriptor, source, target = os.open(f"{first}/a/child", os.O_RDONLY), "a", "b"

    def has_current_parent():
        os.fstat(descriptor)
        return os.stat("..", dir_fd=descriptor).st_ino == inode_numbers[target]

    deadline, move_count = time.monotonic() + 5, 0
    while time.monotonic() < deadline:
        os.rename(f"{second}/{source}/child", f"{second}/{target}/child")
        if not has_current_parent():
            return f"`..` was the old parent after move {move_count}"
        source, target, move_count = target, source, move_count + 1
    return None


run_test(test)
