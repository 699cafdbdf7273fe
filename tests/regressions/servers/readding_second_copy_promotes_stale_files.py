#!/usr/bin/env python3
"""The documented steps to return to one copy and to add a second copy keep all files.

A ring of three machines returns to one copy, gets a new file, and gains a second copy again. If the
pool then waits, the script runs `promote`, which the servers and `status` advise, and `promote
--force` if `promote` advises that. Expected: the new file is readable afterwards, or, after a
refusal, at least from the three single-copy files. With --control, the files of the former backups
are removed before the second copy is added.
"""
import os
import time

from harness.files import try_read_file, write_file
from harness.network_cluster import run_test

MACHINES = ["a", "b", "c"]


def start_single_copy(network):
    for machine in MACHINES:
        network.start_single_server(machine)
    time.sleep(1)
    return "tcp://" + ",".join(map(network.get_endpoint, MACHINES))


def stop_servers(network):
    for machine in MACHINES:
        network.stop_server(machine)


def accept_primary_files(network):
    return all(
        network.run_local_command(
            "fsck", "--accept", "--force", network.get_pool_path(machine)
        ).returncode
        == 0
        for machine in MACHINES
    )


def test(network, is_control):
    url = network.start_ring(MACHINES)
    write_file(network.mount_pool("host", url) + "/old", b"old")
    network.unmount_pool("host")
    stop_servers(network)
    assert accept_primary_files(network)

    content = os.urandom(1 << 20)
    write_file(network.mount_pool("host", start_single_copy(network)) + "/new", content)
    network.unmount_pool("host")
    stop_servers(network)

    for machine in MACHINES:
        if is_control:
            os.unlink(network.get_pool_path(machine) + ".1")
        network.start_ring_server(machine, MACHINES)
    if not network.wait_for_redundancy(url, 8):
        print(network.read_log("a", 2) + network.run_command("operator", "status", url).stdout)
        result = network.run_command("operator", "promote", url)
        print("promote:", result.returncode, result.stdout, result.stderr)
        if "--force" in result.stderr:
            result = network.run_command("operator", "promote", url, "--force")
            print("promote --force:", result.returncode, result.stdout, result.stderr)
    if not network.wait_for_redundancy(url, 10):
        stop_servers(network)
        accept_primary_files(network)
        url = start_single_copy(network)
    path = network.mount_pool("host", url)
    if try_read_file(path + "/new") != content:
        return (
            "the file that was saved with one copy is lost from both replicas; the pool has"
            f" {os.listdir(path)}"
        )


run_test(test)
