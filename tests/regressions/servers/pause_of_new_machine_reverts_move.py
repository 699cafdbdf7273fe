#!/usr/bin/env python3
"""A move must end on the new machine, also if that is paused before the old one is stopped.

Expected: soon after the pause, only machines of the new list have a role.
--control omits the pause.
"""
import json
import signal

from harness.network import find_port_pair
from harness.ring_cluster import run_test
from harness.waiting import wait_until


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

    def count_joins():
        return ring.read_log("server2", 1000).count("it has caught up")

    def has_joined_again(previous_count):
        ring.run_command("status", ring.url)  # Without a host's request, a failover is deferred.
        return count_joins() >= previous_count + 2

    start_new_server()
    assert wait_until(lambda: ring.read_log("server2", 1000).count("can be stopped") >= 2, 60)
    assert wait_until(is_moved, 30, 0.1)
    if not is_control:
        join_count = count_joins()
        ring.servers[3].send_signal(signal.SIGSTOP)
        assert wait_until(lambda: has_joined_again(join_count), 60)
        ring.servers[3].send_signal(signal.SIGCONT)
    if not wait_until(is_moved, 60, 0.1):
        print(ring.run_command("status", ring.url).stdout.split("MEMBER")[-1])
        return "the retired machine has roles again, and the new one waits without a role"


run_test(test, server_options=("--failover-timeout", "5s"))
