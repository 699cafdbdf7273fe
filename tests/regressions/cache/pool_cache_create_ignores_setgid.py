#!/usr/bin/env python3
"""`cache create --pool` below a set-group-ID directory gives the new tree that directory's group.

--control creates the tree through the mount.
"""
import os

from harness.listener_cluster import ListenerCluster, run_test

GROUP_ID = 77


def test(binary, is_control):
    with ListenerCluster(binary) as cluster:
        parent = f"{cluster.start_host().path}/team"
        os.mkdir(parent)
        os.chown(parent, 0, GROUP_ID)
        os.chmod(parent, 0o2775)
        cluster.create_tree(
            *([f"{parent}/cache"] if is_control else ["/team/cache", "--pool", cluster.pool])
        )
        group_id = os.stat(f"{parent}/cache").st_gid
        return [] if group_id == GROUP_ID else [f"the tree has group {group_id}, not {GROUP_ID}"]


run_test(test)
