#!/usr/bin/env python3
"""A move must end on the new machine, also if the retired machine and then the new one restart.
--control omits the restart of the retired machine."""
import json
import signal
import time

from harness.network import find_port_pair
from harness.ring_cluster import run_test


def wait_until(predicate, timeout):
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        if predicate():
            return True
        time.sleep(0.1)
    return False


def test(ring, is_control):
    old_port = int(ring.machines[2].split(":")[1])
    ring.machines[2] = f"127.0.0.1:{find_port_pair()}"
    ring.url = "tcp://" + "+".join(ring.machines)

    def start_new_server():
        ring.servers[3] = ring.start_process(
            "server3",
            "serve",
            ring.get_pool_path(3),
            "--machines",
            ",".join(ring.machines),
            "--this-machine",
            ring.machines[2],
            "--size",
            "192M",
            "--max-hosts",
            "8",
            "--threads",
            "2",
            *ring.server_options,
        )

    def is_moved():
        members = json.loads(ring.run_command("status", ring.url, "--json").stdout or "{}").get(
            "members", []
        )
        ports = [
            int(replica["address"].split(":")[1])
            for member in members
            for replica in member["replicas"]
            if replica.get("role") in ("primary", "backup")
        ]
        return len(ports) == 6 and not {old_port, old_port + 1} & set(ports)

    start_new_server()
    assert wait_until(lambda: ring.read_log("server2", 1000).count("can be stopped") == 2, 40)
    assert wait_until(is_moved, 20)
    if not is_control:
        new_machines = ring.machines
        ring.machines = [*new_machines[:2], f"127.0.0.1:{old_port}"]
        ring.stop_server(2, signal.SIGTERM)
        ring.start_server(2)
        ring.machines = new_machines
        time.sleep(4)
        assert wait_until(is_moved, 20)
    ring.stop_server(3, signal.SIGTERM)
    time.sleep(4)
    start_new_server()
    if not wait_until(is_moved, 30):
        print(ring.run_command("status", ring.url).stdout.split("MEMBER")[-1])
        return "the retired machine has roles again, and the new one stays unassigned"


run_test(test, server_options=("--failover-timeout", "2s"))
