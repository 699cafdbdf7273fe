#!/usr/bin/env python3
"""Eviction stops once the files of a tree are within its budget, also if entries have hard links.

A tree with a budget of 64 MiB gets 70 MiB of entries of 16 KiB. Each entry is linked into a build
directory outside the tree, as ccache does with hard_link. The pool stays below 20% use.
Expected: the tree ends close to 64 MiB, and `status` shows its true size.
With --control, the entries are copied instead of linked.
"""
import os
import shutil
import time

from harness.files import KIB, MIB
from harness.listener_cluster import ListenerCluster, run_test
from cache_steps import measure_directory, publish_entry

BUDGET = 64 * MIB


def test(binary, is_control):
    with ListenerCluster(binary, "1G") as cluster:
        host = cluster.start_host()
        tree = cluster.create_tree(f"{host.path}/cache", "--max-size", "64M")
        os.mkdir(f"{host.path}/build")
        copy_file = shutil.copyfile if is_control else os.link
        for key in range(70 * MIB // (16 * KIB)):
            copy_file(publish_entry(tree, key, 16 * KIB), f"{host.path}/build/{key}.o")
        time.sleep(8)
        count, size = measure_directory(tree)
        status = cluster.get_status()["cache_trees"][0]
        print(f"the tree has {count} entries, {size / MIB:.1f} MiB; status: {status}")
        return (
            []
            if size >= 0.8 * BUDGET
            else [
                "70 MiB were stored with a budget of 64 MiB, and eviction left"
                f" {size / MIB:.1f} MiB"
            ]
        )


run_test(test)
