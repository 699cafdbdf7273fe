#!/usr/bin/env python3
"""Of two concurrent `poolfs mount` commands for one directory, only one may add a mount.

Otherwise one `umount` leaves the pool mounted. With --control the second starts after the first.
"""
import os
import subprocess

from harness.listener_cluster import ListenerCluster, run_test
from harness.mounts import list_mounts

ROUND_COUNT = 5


def test_mounts(binary, is_control):
    stacked_count = 0
    with ListenerCluster(binary, is_remote=True) as cluster:
        for index in range(ROUND_COUNT):
            path = cluster.get_path(f"mount{index}")
            os.mkdir(path)
            first = cluster.start_process("mount", "mount", cluster.pool, path)
            if is_control:
                first.wait(20)
            cluster.start_process("mount", "mount", cluster.pool, path).wait(20)
            first.wait(20)
            mount_count = len(list_mounts(path))
            assert mount_count > 0, cluster.read_log("mount")
            stacked_count += mount_count > 1
            for _ in range(mount_count):
                subprocess.run(["umount", path], check=True, timeout=20)
    if stacked_count == 0:
        return []
    return [f"the directory has two mounts in {stacked_count} of {ROUND_COUNT} rounds"]


run_test(test_mounts)
