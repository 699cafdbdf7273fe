#!/usr/bin/env python3
"""P6: while one machine fails and returns, no call fails and the pool stays usable.

A host is mounted on a ring of three machines, and transfers no file data. The server of one data
machine is killed and restarted 66 times, each time after its log and its partner's show that the
member is redundant. Expected: a new mount then reads an earlier file. With --control, `poolfs
status` runs after every tenth restart.
"""
import os
import signal
import time

from harness.files import read_partitions, write_partitions
from harness.network_cluster import run_test
from harness.waiting import wait_until

MACHINES = ["a", "b", "c"]


def test(network, is_control):
    url = network.start_ring(MACHINES, size="96M")
    content = os.urandom(1 << 20)
    write_partitions(network.mount_pool("idle", url), content)
    time.sleep(2)

    def count_recoveries():
        log = network.read_log("c", 100000)
        return min(
            log.count("pool is now primary: the primary hands over"),
            log.count("pool.1 is now backup: it has caught up"),
        )

    for index in range(66):
        recovery_count = count_recoveries()
        network.stop_server("c", signal.SIGKILL)
        time.sleep(0.1)
        network.start_ring_server("c", MACHINES, size="96M")
        wait_until(lambda: count_recoveries() > recovery_count, 1.2)
        time.sleep(0.2)
        if is_control and index % 10 == 0:
            network.get_members(url)
    path = network.try_mount("new", url)
    if path is None:
        print(network.run_command("operator", "promote", url, "--force").stdout)
        return "no host can mount the pool: " + network.read_log("new", 1).strip()
    if read_partitions(path, content) != content:
        return "the new mount cannot read the file"


run_test(test)
