#!/usr/bin/env python3
"""A budget also limits entries that were published by link() from outside the tree.

A tool writes 128 files of 1 MiB in a scratch directory of the pool, links each to cas/DIGEST in a
tree with a budget of 16 MiB, and unlinks the scratch name. Expected: after 10 s, the tree has at
most 20 MiB. With --control, the tool uses rename().
"""
import os

from harness.files import MIB, write_sized_file
from harness.listener_cluster import ListenerCluster, run_test
from harness.waiting import wait_until
from cache_steps import get_tree_size, make_digest, measure_directory


def test(binary, is_control):
    with ListenerCluster(binary) as cluster:
        host = cluster.start_host()
        tree = cluster.create_tree(f"{host.path}/cache", "--max-size", "16M")
        os.mkdir(f"{tree}/cas")
        scratch_path = f"{host.path}/scratch"
        for index in range(128):
            write_sized_file(scratch_path, MIB)
            if is_control:
                os.rename(scratch_path, f"{tree}/cas/{make_digest(index)}")
            else:
                os.link(scratch_path, f"{tree}/cas/{make_digest(index)}")
                os.unlink(scratch_path)
        if wait_until(lambda: measure_directory(tree)[1] <= 20 * MIB, 10, 0.5):
            return []
        return [
            f"the tree has {measure_directory(tree)[1] // MIB} MiB with a budget of 16 MiB, and "
            f"status reports {get_tree_size(cluster) // MIB} MiB"
        ]


run_test(test)
