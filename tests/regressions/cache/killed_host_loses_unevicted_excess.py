#!/usr/bin/env python3
"""A tree returns to its budget after a host died whose last write is long ago.

Host 0 writes 100 entries of 1 MiB into a tree with a budget of 16 MiB, and keeps them open, so that
none can be evicted. After 15 s without a write, its daemon is killed. Host 1 then PUTs 8 MiB.
Expected: after 15 s, the tree has at most 20 MiB. With --control, host 0 gets SIGTERM.
"""
import os
import time

from harness.files import KIB, MIB
from harness.listener_cluster import ListenerCluster, run_test
from harness.waiting import wait_until
from cache_steps import get_tree_size, make_digest, measure_directory


def test(binary, is_control):
    with ListenerCluster(binary, "512M", ["--lease", "2s"]) as cluster:
        host, survivor = cluster.start_host(), cluster.start_host()
        tree = cluster.create_tree(f"{survivor.path}/cache", "--max-size", "16M")
        os.mkdir(f"{tree}/cas")
        for index in range(100):
            path = f"{host.path}/cache/cas/{make_digest(index)}"
            os.write(os.open(path, os.O_WRONLY | os.O_CREAT), b"x" * MIB)
        time.sleep(15)
        print(f"status reports {get_tree_size(cluster) // MIB} of 100 MiB before the fault")
        (cluster.stop_host if is_control else cluster.kill_host)(host)
        time.sleep(5)
        for index in range(32):
            survivor.send_request("PUT", f"/cache/objects/{index}", b"x" * (256 * KIB))
        if wait_until(lambda: measure_directory(tree)[1] <= 20 * MIB, 15, 0.5):
            return []
        return [
            f"the tree has {measure_directory(tree)[1] // MIB} MiB with a budget of 16 MiB, and "
            f"status reports {get_tree_size(cluster) // MIB} MiB"
        ]


run_test(test)
