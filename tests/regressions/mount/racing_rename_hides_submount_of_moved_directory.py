#!/usr/bin/env python3
"""Two hosts rename empty directories onto one name, and every call succeeds. The second host then
moves an unrelated directory that has a working directory of the first host below it, which gives
EBUSY until a tmpfs below it is unmounted. After the first host has listed the new path, the working
directory must have that path. With --control, the second host renames onto another name.
"""
import os
import time

from harness.files import write_file
from harness.mount_cluster import run_test
from submount_steps import check_remote_renames, mount_tmpfs

DURATION, RENAME_COUNT = 8, 200


def publish_directory(root, source, target):
    os.mkdir(f"{root}/{source}")
    os.rename(f"{root}/{source}", f"{root}/{target}")


def check_round(first, second, name):
    os.makedirs(f"{first}/{name}/scratch")
    write_file(f"{first}/{name}/scratch/file", b"")
    mount_tmpfs(f"{first}/{name}/scratch")
    os.chdir(f"{first}/{name}")
    source, target = f"{second}/{name}", f"{second}/archive/{name}"
    if failure := check_remote_renames(source, target, f"{first}/{name}/scratch"):
        return failure
    # No other call on `first` may come between these renames and the listing.
    for _ in range(RENAME_COUNT):
        publish_directory(first, "first", "current")
    os.rename(source, target)
    path = f"{first}/archive/{name}"
    names = os.listdir(f"{path}/scratch")
    if names != ["file"] or os.getcwd() != path:
        return f"{path}/scratch lists {names}, and getcwd() gives {os.getcwd()}"
    return None


def test_move(cluster, is_control):
    first, second = cluster.start_hosts(2)
    os.mkdir(f"{first}/archive")

    def publish_repeatedly():
        while True:
            publish_directory(second, "second", "other" if is_control else "current")

    cluster.start_child(publish_repeatedly)
    deadline, index = time.monotonic() + DURATION, 0
    while time.monotonic() < deadline:
        index += 1
        if failure := check_round(first, second, f"job{index}"):
            return failure
    return None


run_test(test_move)
