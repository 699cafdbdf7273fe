#!/usr/bin/env python3
"""Under the earlier release, a machine was lost, removed, and later added again with its old files.
A rolling upgrade begins with that machine, which now runs a replica for each such file. While the
next machine restarts, a primary of the earlier release takes one of them as its partner. The only
arbiter is on the same machine, so that join never ends, and the listed replica never gets one.

Each step of a rolling upgrade must end in redundancy (UPG1, REP3).
--control removes the old files before the machine is added again.
Needs PREVIOUS_POOLFS.
"""
import glob
import os
import signal
import time

from harness.files import write_file
from harness.gateway_farm import get_previous_binary
from harness.network_cluster import run_test
from harness.verdict import SetupError

MACHINES = ["a", "b", "c"]


def start_server(network, node):
    network.start_ring_server(node, MACHINES, "--this-machine", network.get_endpoint(node))


def replace_machine(network, url, removed_node, added_node):
    start_server(network, added_node)
    time.sleep(2)
    result = network.run_command(
        "operator", "machine", "remove", url, network.get_endpoint(removed_node), "--add",
        network.get_endpoint(added_node))
    if result.returncode != 0:
        raise SetupError(result.stdout + result.stderr)


def test(network, is_control):
    new_binary, network.binary = network.binary, get_previous_binary()
    url = network.start_ring(MACHINES)
    mount_point = network.mount_pool("host", url, "--reconnect-timeout", "never")
    network.stop_server("c", signal.SIGKILL)
    replace_machine(network, url, "c", "d")
    for path in glob.glob(network.get_pool_path("c") + "*") if is_control else []:
        os.unlink(path)
    replace_machine(network, url, "b", "c")
    network.stop_server("b")

    network.binary = new_binary
    for node in "cda":
        network.stop_server(node)
        for index in range(6):
            write_file(f"{mount_point}/{index:02x}", node.encode())
        time.sleep(1)
        start_server(network, node)
        if not network.wait_for_redundancy(url, 20):
            print(network.run_command("operator", "status", url).stdout.split("MEMBER")[-1])
            return f"the pool is not redundant 20 s after the upgrade of {node}"
    return None


run_test(test, 95)
