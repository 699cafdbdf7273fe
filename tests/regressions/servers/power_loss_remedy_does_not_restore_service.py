#!/usr/bin/env python3
"""After both machines of a member lost power, "accept one file of each member, start the servers,
and promote" restores service.

Two neighbours in a ring of four machines lose power: their servers are killed, and their files are
replaced by copies, which are refused like files from before a reboot. The remedy is then applied up
to twice. Expected: a new mount reads an earlier file. With --control, the files that are not
accepted are removed first.
"""
import os
import shutil
import signal
import time

from harness.files import read_partitions, write_partitions
from harness.network_cluster import run_test

MACHINES = ["a", "b", "c", "d"]


def test(network, is_control):
    url = network.start_ring(MACHINES)
    content = os.urandom(1 << 20)
    write_partitions(network.mount_pool("host", url), content, 4)
    network.unmount_pool("host")
    network.partition_nodes(["a", "b"], MACHINES)
    for machine in ("a", "b"):
        network.stop_server(machine, signal.SIGKILL)
        for path in (network.get_pool_path(machine), network.get_pool_path(machine) + ".1"):
            shutil.copy(path, path + ".copy")
            os.rename(path + ".copy", path)
    time.sleep(1)
    network.set_blocked_pairs([])
    for _ in range(2):
        for machine in MACHINES:
            network.stop_server(machine)
        for machine in MACHINES:
            result = network.run_local_command(
                "fsck", "--accept", "--force", network.get_pool_path(machine)
            )
            assert result.returncode == 0, result.stderr
            if is_control:
                os.unlink(network.get_pool_path(machine) + ".1")
        for machine in MACHINES:
            network.start_ring_server(machine, MACHINES)
        time.sleep(2)
        print(network.run_command("operator", "promote", url, "--force").stdout)
        network.wait_for_redundancy(url, 5)
        if path := network.try_mount("host", url):
            return None if read_partitions(path, content, 4) == content else "the file is lost"
        print(network.read_log("host", 1))
    return (
        "after the remedy was applied twice, no host can mount: "
        + network.read_log("host", 1).strip()
    )


run_test(test)
