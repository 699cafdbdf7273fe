#!/usr/bin/env python3
"""A primary that reaches its backup, but no host, hands its role over.

One of three server machines is cut off from all hosts, and still reaches the other servers. A host
then mounts the pool. Expected: one of three attempts succeeds, and the mount reads an earlier file.
With --control, the machine is cut off from the other servers too.
"""
import os
import time

from harness.files import read_partitions, write_partitions
from harness.network_cluster import run_test


def test(network, is_control):
    machines = ["a", "b", "c"]
    url = network.start_ring(machines)
    content = os.urandom(1 << 20)
    write_partitions(network.mount_pool("idle", url), content)
    network.partition_nodes(["b"], ["idle", "new", "operator"] + (machines if is_control else []))
    time.sleep(3)
    for _ in range(3):
        if path := network.try_mount("new", url):
            return (
                None
                if read_partitions(path, content) == content
                else "the new mount cannot read the file"
            )
    print(network.run_command("operator", "status", url).stdout)
    return "3 of 3 mounts failed: " + network.read_log("new", 1).strip()


run_test(test)
