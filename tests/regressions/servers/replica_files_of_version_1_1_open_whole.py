#!/usr/bin/env python3
"""The two files of a pair that version 1.1 wrote and stopped are served without an operator.

They have neither a check code nor a content checksum. Every file of the pool must be readable
while each server in turn is stopped. tests/format/write-pair-fixture wrote the files.
"""
import os
import subprocess

from harness.files import read_file
from harness.network_cluster import run_test
from harness.verdict import SetupError

ARCHIVE_PATH = os.path.dirname(__file__) + "/../../format/version2.pair-1.1.tar.gz"
EXPECTED_FILES = {
    f"file{size}": b"".join(b"%07d:" % (size + index // 512) for index in range(size))
    for size in (0, 3, 700, 9000, 300000)
}
PEERS = {"a": "b", "b": "a"}


def test(network, _):
    subprocess.run(["tar", "-xzf", ARCHIVE_PATH, "-C", network.directory], check=True)
    url = network.get_ring_url(PEERS)
    network.start_arbiter("arbiter")
    for node, peer in PEERS.items():
        network.start_peer_server(node, peer, "arbiter")
    if not network.wait_for_redundancy(url):
        return "the pair is not redundant: " + network.read_log("a") + network.read_log("b")
    for node, peer in PEERS.items():
        network.stop_server(node)
        path = network.mount_pool("host", url)
        if {name: read_file(f"{path}/{name}") for name in os.listdir(path)} != EXPECTED_FILES:
            return f"the files differ while server {node} is stopped"
        network.unmount_pool("host")
        network.start_peer_server(node, peer, "arbiter")
        if not network.wait_for_redundancy(url):
            raise SetupError(f"server {node} has not caught up: " + network.read_log(node))
    result = network.run_command("operator", "fsck", url)
    return result.stdout + result.stderr if result.returncode != 0 else None


run_test(test)
