#!/usr/bin/env python3
"""`machine remove --add` never ends if the added machine was removed while it was cut off.

cache1 is cut off, and replaced by cache3. Later cache3 is lost, and the operator reconnects cache1
in order to replace it. The primaries take the outdated replicas of cache1, which no table lists, as
their backups. cache1 starts no second replica of a partition, and removes no current one. So the
command waits for a port that never opens.

With --control, cache1 is reconnected before cache3 is lost.
"""
import signal
import time

from harness.waiting import wait_or_fail, wait_until
from harness.named_machines import run_test

MACHINES = ["cache0", "cache1", "cache2"]


def test(machines, is_control):
    url = machines.start_ring(MACHINES)
    machines.start_waiting_server("cache3", MACHINES)
    machines.partition_nodes(["cache1"], ["cache0", "cache2", "cache3", "operator"])
    machines.run_change("machine", "remove", url, "cache1", "--add", "cache3")
    machines.require_redundancy(url)
    if not is_control:
        machines.stop_server("cache3", signal.SIGKILL)
    machines.set_blocked_pairs([])
    wait_or_fail(lambda: "pool.machines" in machines.list_pool_files("cache1"), 20, "the table")
    time.sleep(4)
    machines.stop_server("cache3", signal.SIGKILL)
    print(machines.run_command("operator", "status", url).stdout.partition("\nMEMBER")[2])

    arguments = ("machine", "remove", url, "cache3", "--add", "cache1")
    command = machines.start_process("operator", *arguments, log_name="command")
    if not wait_until(lambda: command.poll() is not None, 35):
        return "the command still waits after 35 s: " + machines.read_log("command", 1).strip()
    if command.returncode != 0:
        return "the command fails: " + machines.read_log("command", 1)
    return None


run_test(test)
