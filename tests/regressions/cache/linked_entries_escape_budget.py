#!/usr/bin/env python3
"""A budget also limits entries that were published by link() from outside the tree.

A tool writes 128 files of 1 MiB in a scratch directory of the pool, links each to cas/DIGEST in a
tree with a budget of 16 MiB, and unlinks the scratch name. Expected: after 10 s, the tree has at
most 20 MiB. With --control, the tool uses rename().
"""
import os

from listener_harness import (
    MIB,
    Cluster,
    get_tree_size,
    make_digest,
    measure_directory,
    run_test,
    wait_until,
    write_file,
)


def test(binary, is_control):
    with Cluster(binary) as cluster:
        host = cluster.start_host()
        tree = cluster.create_tree(f"{host.path}/cache", "--max-size", "16M")
        os.mkdir(f"{tree}/cas")
        scratch_path = f"{host.path}/scratch"
        for index in range(128):
            write_file(scratch_path, MIB)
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
