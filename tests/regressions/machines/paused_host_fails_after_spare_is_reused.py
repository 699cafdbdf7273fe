#!/usr/bin/env python3
"""A paused mount must resume if the address of a primary has passed to another partition.

While the mount's daemon is stopped, a spare replaces cache1, and the repaired cache1 replaces
cache3. Three of the five machines stay. The mount remembers cache1 as the primary of partition 1,
and reaches the primary of partition 3 there.

With --control, a second spare replaces cache3.
"""
import signal

from harness.named_machines import list_bad_files, run_test, write_files
from harness.waiting import wait_until

MACHINES = [f"cache{index}" for index in range(5)]
NAMES = [f"entry{index}" for index in range(40)]


def test(machines, is_control):
    mount_point = machines.mount_pool("host", machines.start_ring(MACHINES))
    write_files(mount_point, NAMES)
    machines.daemons["host"].send_signal(signal.SIGSTOP)
    current_machines = list(MACHINES)
    for index, node in ((1, "spare0"), (3, "spare1" if is_control else "cache1")):
        machines.erase_machine(current_machines[index])
        current_machines[index] = node
        machines.start_ring_server(node, current_machines)
        machines.require_redundancy(machines.get_ring_url(current_machines))
    machines.daemons["host"].send_signal(signal.SIGCONT)
    if wait_until(lambda: not list_bad_files(mount_point, NAMES), 20, 0.5):
        return None
    print(machines.read_log("host"))
    errors = list_bad_files(mount_point, NAMES)
    return f"{len(errors)} of {len(NAMES)} reads of the resumed mount fail ({errors[0][1]})"


run_test(test, size="320M")
