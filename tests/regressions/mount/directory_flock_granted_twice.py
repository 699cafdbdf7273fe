#!/usr/bin/env python3
"""While one host holds an exclusive flock on a directory, no other host may get it, also while an
ancestor is renamed. With --control, an unrelated directory is renamed.
"""
import fcntl
import os
import time

from harness.mount_cluster import run_test


def rename_repeatedly(path):
    for _ in range(10**4):
        for source, target in ((path, path + ".new"), (path + ".new", path)):
            os.rename(source, target)
            time.sleep(0.003)


def test_directory_lock(cluster, is_control):
    first, second = cluster.start_hosts(2)
    os.makedirs(f"{second}/parent/locked")
    os.mkdir(f"{second}/other")
    fcntl.flock(os.open(f"{second}/parent/locked", os.O_RDONLY), fcntl.LOCK_EX)
    os.chdir(f"{first}/parent/locked")
    cluster.start_child(rename_repeatedly, f"{second}/{'other' if is_control else 'parent'}")
    grant_count, attempt_count, deadline = 0, 0, time.monotonic() + 3
    while time.monotonic() < deadline:
        try:
            descriptor = os.open(".", os.O_RDONLY)
        except OSError:
            continue
        attempt_count += 1
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
            grant_count += 1
        except OSError:
            pass
        os.close(descriptor)
        time.sleep(0.001)
    if grant_count:
        return f"{grant_count} of {attempt_count} attempts got the lock that another host holds"


run_test(test_directory_lock, "tcp")
