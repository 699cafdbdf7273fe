#!/usr/bin/env python3
"""A Bazel --disk_cache two levels below the root of its tree is evicted, also with BLAKE3.

With --digest_function=blake3, Bazel stores DIRECTORY/blake3/cas/xx/DIGEST. The test publishes 64
MiB there for DIRECTORY cache/team/bazel. Expected: the tree shrinks to its budget of 16 MiB. With
--control, the layout is that of SHA-256, DIRECTORY/cas/xx/DIGEST.
"""
import os

from harness.files import KIB, MIB, write_sized_file
from harness.listener_cluster import ListenerCluster, run_test
from harness.waiting import wait_until
from cache_steps import make_digest, measure_directory


def test(binary, is_control):
    with ListenerCluster(binary) as cluster:
        host = cluster.start_host()
        tree = cluster.create_tree(f"{host.path}/cache", "--max-size", "16M")
        root = f"{tree}/team/bazel" + ("" if is_control else "/blake3")
        os.makedirs(f"{root}/tmp")
        for index in range(512):
            digest = make_digest(index)
            os.makedirs(f"{root}/cas/{digest[:2]}", exist_ok=True)
            write_sized_file(f"{root}/tmp/part", 128 * KIB)
            os.rename(f"{root}/tmp/part", f"{root}/cas/{digest[:2]}/{digest}")
        if wait_until(lambda: measure_directory(tree)[1] <= 20 * MIB, 15, 0.5):
            return []
        return [f"{measure_directory(tree)[1] // MIB} MiB stay under a budget of 16 MiB"]


run_test(test)
