#!/usr/bin/env python3
"""A write in a tree with a budget fails with ENOSPC only if that tree has no entry left to evict.

The tree holds 150,000 empty files that are no entries, as an extracted package cache has many, and
12 entries of 1 MiB. A file outside the tree fills the pool. Expected: each of 100 further PUTs of
1 MiB evicts an old entry and succeeds.
With --control, the tree has 150 other files.
"""
import os
import time

from harness.files import MIB
from harness.listener_cluster import ListenerCluster, run_test
from cache_steps import fill_pool


def test(binary, is_control):
    with ListenerCluster(binary, "512M", ["--max-entries", "600K"]) as cluster:
        host = cluster.start_host()
        tree = cluster.create_tree(f"{host.path}/cache", "--max-size", "100%")
        for package in range(1 if is_control else 1000):
            os.makedirs(f"{tree}/packages/package{package}")
            descriptor = os.open(f"{tree}/packages/package{package}", os.O_RDONLY)
            for index in range(150):
                os.mknod(f"source{index}.js", dir_fd=descriptor)
            os.close(descriptor)
        body = b"b" * MIB
        for index in range(12):
            assert host.send_request("PUT", f"/cache/objects/old{index}", body)[0] == 201
        fill_pool(f"{host.path}/filler")
        time.sleep(1)
        entry_counts = []
        for index in range(100):
            if host.send_request("PUT", f"/cache/objects/new{index}", body)[0] == 507:
                entry_counts.append(len(os.listdir(f"{tree}/objects")))
        entry_counts = [count for count in entry_counts if count > 0]
        return (
            []
            if not entry_counts
            else [
                f"{len(entry_counts)} of 100 PUTs got 507 while the tree had {min(entry_counts)} to"
                f" {max(entry_counts)} closed entries of 1 MiB"
            ]
        )


run_test(test)
