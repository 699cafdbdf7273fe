#!/usr/bin/env python3
"""The six files of a ring that version 1.1 wrote and stopped are served without an operator.

They have neither a check code nor a content checksum. Every file of the pool must be readable
while each machine in turn is stopped.
"""
import os
import subprocess

from servers_harness import read_file, run_test

ARCHIVE_PATH = os.path.dirname(__file__) + "/../../format/version2.replicated.tar.gz"
EXPECTED_FILES = {
    f"file{size}": b"".join(b"%07d:" % (size + index // 512) for index in range(size))
    for size in (0, 3, 700, 9000, 300000)
}


def test(network, _):
    machines = ["a", "b", "c"]
    subprocess.run(["tar", "-xzf", ARCHIVE_PATH, "-C", network.directory], check=True)
    url = network.start_ring(machines)
    for node in machines:
        network.stop_server(node)
        path = network.mount_pool("host", url)
        if {name: read_file(f"{path}/{name}") for name in os.listdir(path)} != EXPECTED_FILES:
            return f"the files differ while machine {node} is stopped"
        network.unmount_pool("host")
        network.start_ring_server(node, machines)
        assert network.wait_for_redundancy(url)
    result = network.run_command("operator", "fsck", url)
    return result.stdout + result.stderr if result.returncode != 0 else None


run_test(test)
