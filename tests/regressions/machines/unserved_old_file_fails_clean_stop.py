#!/usr/bin/env python3
"""A machine of a new durable ring is killed and removed. It starts again with its old files, and is
added again. It neither serves nor removes some of those files, and a clean stop of its server exits
with status 1 because of them.

A stop after which every current file is complete must exit with status 0 (DUR3).
--control stops the machine with SIGTERM instead of the kill.
"""
import signal
import time

from harness.named_machines import run_test

MACHINES = ["cache0", "cache1", "cache2"]


def test(machines, is_control):
    url = machines.start_ring(MACHINES)
    machines.stop_server("cache2", signal.SIGTERM if is_control else signal.SIGKILL)
    machines.start_waiting_server("cache3", MACHINES)
    machines.run_change("machine", "remove", url, "cache2", "--add", "cache3")
    machines.start_waiting_server("cache2", MACHINES)
    time.sleep(3)
    machines.run_change("machine", "remove", url, "cache3", "--add", "cache2")
    machines.require_redundancy(url)
    status = machines.stop_server("cache2")
    print(machines.list_pool_files("cache2"), machines.read_log("cache2", 1), end="")
    return f"a clean stop exits with status {status}" if status != 0 else None


run_test(test, 90, is_durable=True)
