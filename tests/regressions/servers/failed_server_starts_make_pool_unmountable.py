#!/usr/bin/env python3
"""A pool survives any number of failed starts of a server.

Member 1 of a partitioned pool is started 130 times with a --metrics-listen port that is in use,
and then correctly. Expected: a new mount reads an earlier file. With --control, 3 starts fail.
"""
import os

from harness.files import read_partitions, write_file, write_partitions
from harness.network_cluster import run_test
from harness.waiting import wait_until


def test(network, is_control):
    def start_server(node):
        write_file(f"{network.directory}/{node}.log", b"")
        network.start_single_server(node)
        assert wait_until(lambda: "listening on" in network.read_log(node), 30)

    network.make_partitions(["a", "b"], "--size", "64M", "--max-hosts", "8")
    start_server("a")
    first_url, endpoint = "tcp://" + network.get_endpoint("a"), network.get_endpoint("b")
    pool_path, url = network.get_pool_path("b"), f"{first_url},{endpoint}"
    start_server("b")
    content = os.urandom(1 << 20)
    write_partitions(network.mount_pool("host", url), content, 2)
    network.unmount_pool("host")
    network.stop_server("b")
    for _ in range(3 if is_control else 130):
        result = network.run_command(
            "b", "serve", pool_path, "--listen", endpoint, "--metrics-listen", endpoint
        )
        assert result.returncode > 0, result.stderr
    start_server("b")
    path = network.try_mount("host", url)
    if path is None:
        return "the mount failed: " + network.read_log("host", 1).strip()
    return None if read_partitions(path, content, 2) == content else "the file is unreadable"


run_test(test, timeout=280)
