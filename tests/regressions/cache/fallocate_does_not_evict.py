#!/usr/bin/env python3
"""fallocate in a tree with a budget gives ENOSPC only if the tree has no entry to evict.

A tree with --max-size 100% fills 85% of the pool. Expected: fallocate of 20% of the pool succeeds.
With --control, the same size is written with write().
"""
import os
import time

from harness.files import KIB, MIB, write_sized_file
from harness.listener_cluster import ListenerCluster, run_test
from cache_steps import measure_directory, publish_entry


def test(binary, is_control):
    with ListenerCluster(binary) as cluster:
        host = cluster.start_host()
        tree = cluster.create_tree(f"{host.path}/cache", "--max-size", "100%")
        status = os.statvfs(tree)
        capacity = status.f_bavail * status.f_frsize
        for index in range(int(capacity * 0.85) // (256 * KIB)):
            publish_entry(tree, index, 256 * KIB)
        time.sleep(3)
        size = capacity // 5
        try:
            if is_control:
                write_sized_file(f"{tree}/output", size)
            else:
                with open(f"{tree}/output", "wb") as output:
                    os.posix_fallocate(output.fileno(), 0, size)
        except OSError as error:
            count, entry_size = measure_directory(f"{tree}/cas")
            return [
                f"{size // MIB} MiB gave '{error.strerror}' while the tree had {count} evictable "
                f"entries of {entry_size // MIB} MiB"
            ]
        return []


run_test(test)
