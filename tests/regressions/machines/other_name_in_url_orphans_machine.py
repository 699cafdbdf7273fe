#!/usr/bin/env python3
"""The first `machine add` records a machine under the URL's name if that machine is catching up.

The servers have the list cache0,cache1,cache2, and the URL has the same machines' IP addresses.
cache1 has rebooted, and is still catching up when `machine add` starts. The command succeeds, and
the pool is redundant. But the table names cache1 by its address, so its server does not find itself
in it: its next start serves no replica, and logs that its current files are outdated.

With --control, cache1 has caught up before the command.
"""
from harness.waiting import wait_or_fail
from harness.named_machines import run_test

MACHINES = ["cache0", "cache1", "cache2"]


def test(machines, is_control):
    machines.start_ring(MACHINES)
    url = machines.get_ring_url(map(machines.get_address, MACHINES))
    machines.start_waiting_server("cache3", MACHINES)
    machines.erase_machine("cache1")
    if not is_control:
        # A real catch-up takes minutes. This keeps the small one from ending before the command.
        machines.set_blocked_pairs(
            [("cache0", "cache1"), ("cache2", "cache1")], "meta length > 1200 drop"
        )
    machines.start_waiting_server("cache1", MACHINES)
    if is_control:
        machines.require_redundancy(url)
    arguments = ("machine", "add", url, "cache3")
    command = machines.start_process("operator", *arguments, log_name="command")
    wait_or_fail(
        lambda: command.poll() is not None or "pool.machines" in machines.list_pool_files("cache0"),
        30,
        "the machine table",
    )
    machines.set_blocked_pairs([])
    wait_or_fail(lambda: command.poll() is not None, 60, "the end of the command")
    print(machines.read_log("command", 6))
    machines.require_redundancy(url)

    machines.stop_server("cache1")
    machines.start_waiting_server("cache1", MACHINES)
    if machines.is_redundant_within(url, 20):
        return None
    print(machines.read_log("cache1"))
    return "after a restart with its usual command and files, cache1 serves no replica"


run_test(test)
