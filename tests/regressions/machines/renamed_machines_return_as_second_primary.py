#!/usr/bin/env python3
"""The files of two machines of a changed pool are copied to two new machines, and `promote --force`
renames them. Later the two old machines boot while they reach only each other. They resume
their common partition, and keep serving it after they have learnt the new machine table.
While both new machines restart, hosts select that outdated primary.

A machine that the table no longer lists must change nothing in the pool (MCH3, P1).
--control starts the old machines with a working network.
"""
import contextlib
import os
import subprocess
import threading
import time

from harness.files import try_read_file, write_file
from harness.network_cluster import run_test
from harness.verdict import SetupError

MACHINES = ["a", "b", "c"]
NAMES = [f"{index:02x}" for index in range(12)]


def run_tool(network, *arguments):
    result = network.run_command("operator", *arguments)
    if result.returncode != 0:
        raise SetupError(f"{arguments}: {result.stdout}{result.stderr}")


def start_servers(network, nodes, machines):
    for node in nodes:
        network.start_ring_server(node, machines, "--this-machine", network.get_endpoint(node))


def test(network, is_control):
    url = network.start_ring(MACHINES)
    start_servers(network, ["d"], MACHINES)
    time.sleep(2)
    run_tool(network, "machine", "remove", url, network.get_endpoint("c"), "--add",
             network.get_endpoint("d"))
    mount_point = network.mount_pool("host", url)
    for name in NAMES:
        write_file(f"{mount_point}/{name}", b"old")
    network.unmount_pool("host")

    # "Move or restore a changed pool" of docs/operations/machines.md.
    for node in "abcd":
        network.stop_server(node)
    for old_node, new_node in ("be", "df"):
        source, target = (os.path.dirname(network.get_pool_path(node))
                          for node in (old_node, new_node))
        subprocess.run(["cp", "-a", f"{source}/.", target], check=True)
    new_machines = ["a", "e", "f"]
    url = network.get_ring_url(new_machines)
    start_servers(network, new_machines, new_machines)
    time.sleep(3)
    run_tool(network, "promote", "--force", url)
    if not network.wait_for_redundancy(url):
        raise SetupError("the moved pool is not redundant")
    mount_point = network.mount_pool("host", url)
    for name in NAMES:
        write_file(f"{mount_point}/{name}", b"new")

    if not is_control:
        network.partition_nodes(["b", "d"], [*new_machines, "host", "operator"])
    start_servers(network, "bd", MACHINES)
    time.sleep(5)
    network.set_blocked_pairs([])
    time.sleep(5)

    for member in network.get_members(url):
        print({replica["address"]: (replica.get("role"), replica.get("term"))
               for replica in member["replicas"]})
    for node in "fe":
        network.stop_server(node)
        time.sleep(3)
    start_servers(network, "e", new_machines)
    time.sleep(2)
    late_start = threading.Timer(5, start_servers, (network, "f", new_machines))
    late_start.start()
    bugs, written_names = [], []
    if path := network.try_mount("early", url):
        if count := [try_read_file(f"{path}/{name}") for name in NAMES].count(b"old"):
            bugs.append(f"a new mount reads the replaced content of {count} files")
        for name in NAMES:
            with contextlib.suppress(OSError):
                write_file(f"{path}/{name}", b"newest")
                written_names.append(name)
    late_start.join()
    if not network.wait_for_redundancy(url):
        raise SetupError("the restarted pool is not redundant")
    time.sleep(2)
    if errors := [result for name in NAMES
                  if isinstance(result := try_read_file(f"{mount_point}/{name}"), OSError)]:
        bugs.append(f"the running mount gives {errors[0].strerror!r} for {len(errors)} files")
    for node in "bd":
        network.stop_server(node)
    path = network.mount_pool("late", url)
    if count := sum(try_read_file(f"{path}/{name}") != b"newest" for name in written_names):
        bugs.append(f"{count} confirmed writes are lost")
    return bugs


run_test(test, 95)
