#!/usr/bin/env python3
"""A budget and `prune` evict the executables that Go 1.24 keeps as xx/DIGEST-d/NAME in GOCACHE.

32 files of 1 MiB are written into a tree with a budget of 8 MiB. Expected: the tree returns
to its budget, and `prune --max-size 0` empties it. With --control, they are named xx/DIGEST-d.
"""
import os

from harness.files import MIB, write_sized_file
from harness.listener_cluster import ListenerCluster, run_test
from harness.waiting import wait_until
from cache_steps import make_digest, measure_directory


def test(binary, is_control):
    with ListenerCluster(binary) as cluster:
        tree = cluster.create_tree(f"{cluster.start_host().path}/cache", "--max-size", "8M")
        for digest in map(make_digest, range(32)):
            path = f"{tree}/go/{digest[:2]}/{digest}-d" + ("" if is_control else "/stringer")
            os.makedirs(os.path.dirname(path), exist_ok=True)
            write_sized_file(path, MIB)
        if not wait_until(lambda: measure_directory(tree)[1] <= 8 * MIB, 30):
            return [f"{measure_directory(tree)[1] // MIB} MiB stay under a budget of 8 MiB"]
        result = cluster.run_command("prune", tree, "--max-size", "0", check=False)
        return [f"prune left files: {result.stdout}"] if measure_directory(tree)[0] else []


run_test(test)
