#!/usr/bin/env python3
"""Remote runners stay mounted for 2.5 leases, and then vanish together with their state files.
Expected: three times as many runners as host records can mount, and the vanished ones are expired.
With --control, each runner unmounts.
"""
import glob
import json
import os
import time

from harness.files import write_file
from harness.network_cluster import run_test
from harness.waiting import wait_until

LEASE_SECONDS, MAX_HOSTS, RUNNING_COUNT = 1, 8, 3


def test_runners(network, is_control):
    options = ("--size", "64M", "--lease", f"{LEASE_SECONDS}s", "--max-hosts", str(MAX_HOSTS))
    result = network.run_local_command("mkfs", network.get_pool_path("server"), *options)
    assert result.returncode == 0, result.stderr
    network.start_single_server("server")
    url = "tcp://" + network.get_endpoint("server")

    def list_host_states():
        result = network.run_command("server", "status", url, "--json")
        return result.returncode == 0 and [
            host["state"] for host in json.loads(result.stdout)["hosts"]
        ]

    assert wait_until(lambda: list_host_states() == [], 30), network.read_log("server")
    for index in range(3 * MAX_HOSTS):
        node = f"runner{index % RUNNING_COUNT}"
        if daemon := network.daemons.get(node):
            daemon.terminate() if is_control else daemon.kill()
            daemon.wait(20)
        path = network.try_mount(node, url)
        if path is None:
            return f"runner {index} was refused: {network.read_log(node, 1).strip()}"
        # The harness has a private /dev/shm.
        for state_file in glob.glob("/dev/shm/poolfs-host-*"):
            os.unlink(state_file)
        write_file(f"{path}/file{index}", b"content")
        time.sleep(2.5 * LEASE_SECONDS / RUNNING_COUNT)
    if not wait_until(lambda: list_host_states().count("live") <= RUNNING_COUNT, 30):
        return f"the states of the hosts stay {list_host_states()}"


run_test(test_runners)
