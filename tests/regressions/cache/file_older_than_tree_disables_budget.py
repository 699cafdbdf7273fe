#!/usr/bin/env python3
"""A file that is older than its tree does not corrupt the tree's size.

A directory with a small log file becomes a tree with a budget of 16 MiB. The log grows to 100 MiB,
or until a write is refused, and is removed. Then 100 MiB of entries are PUT. Expected: after 10 s,
the tree has at most 20 MiB. With --control, the log is created after `cache create`.
"""
import os
import time

from harness.files import KIB, MIB, write_sized_file
from harness.listener_cluster import ListenerCluster, run_test
from harness.waiting import wait_until
from cache_steps import append_until_error, get_tree_size, measure_directory


def test(binary, is_control):
    with ListenerCluster(binary, "512M") as cluster:
        host = cluster.start_host()
        tree = f"{host.path}/cache"
        os.mkdir(tree)
        if not is_control:
            write_sized_file(f"{tree}/log", 10)
        cluster.create_tree(tree, "--max-size", "16M")
        descriptor = os.open(f"{tree}/log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        print("size and errno of the log:", append_until_error(descriptor, 100 * MIB))
        os.close(descriptor)
        os.unlink(f"{tree}/log")
        time.sleep(1)
        for index in range(400):
            host.send_request("PUT", f"/cache/objects/{index}", b"x" * (256 * KIB))
        if wait_until(lambda: measure_directory(tree)[1] <= 20 * MIB, 10, 0.5):
            return []
        return [
            f"the tree has {measure_directory(tree)[1] // MIB} MiB with a budget of 16 MiB, and "
            f"status reports {get_tree_size(cluster) // MIB} MiB"
        ]


run_test(test)
