#!/usr/bin/env python3
"""Once every member is redundant, the loss of one machine fails no call of a running mount.

A pool has two members and a mount. Each server in turn is restarted with --peer. When `status`
shows both members as redundant, member 1's original server is killed. Expected: the mount reads an
earlier file. With --control, the mount reads that file once before the kill.
"""
import os
import signal
import time

from harness.files import read_partitions, write_partitions
from harness.network_cluster import run_test


def test(network, is_control):
    network.make_partitions(["a0", "a1"], "--size", "128M", "--max-hosts", "8")
    network.start_single_server("a0")
    network.start_single_server("a1")
    network.start_arbiter("arbiter")
    time.sleep(0.5)
    url = f"tcp://{network.get_endpoint('a0')},{network.get_endpoint('a1')}"
    path = network.mount_pool("host", url, "--reconnect-timeout", "5s")
    content = os.urandom(1 << 20)
    write_partitions(path, content, 2)
    for server, peer in (("a0", "b0"), ("a1", "b1")):
        network.stop_server(server)
        network.start_peer_server(server, peer, "arbiter")
        network.start_peer_server(peer, server, "arbiter")
        time.sleep(3)
    assert network.wait_for_redundancy(url) and len(network.get_members(url)) == 2
    if is_control:
        assert read_partitions(path, content, 2) == content
    time.sleep(5)
    network.stop_server("a1", signal.SIGKILL)
    result = read_partitions(path, content, 2)
    if result != content:
        print(network.read_log("b1", 2) + network.read_log("host", 2))
        return f"the read gives {result!r:.40} although member 1's backup has taken over"


run_test(test)
