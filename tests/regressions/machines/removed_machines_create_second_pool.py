#!/usr/bin/env python3
"""Two removed machines and one machine of the pool format a second pool when they reboot together.

cache0 and cache1 have been replaced with `machine remove --add`, and still have their service. No
list was edited, and each names cache2, which is a running machine of the pool. The three old
machines reboot, and lose their files in /dev/shm. That is one failure for the pool, which goes on
serving from cache3 and cache4. But cache0 creates a second pool, of which cache2 takes replicas.

With --control, only the two removed machines reboot.
"""
import time

from harness.waiting import wait_until
from harness.named_machines import list_bad_files, run_test, write_files

FIRST_MACHINES = ["cache0", "cache1", "cache2"]
NAMES = [f"entry{index}" for index in range(24)]
MAX_REBOOT_COUNT = 12


def test(machines, is_control):
    url = machines.start_ring(FIRST_MACHINES)
    mount_point = machines.mount_pool("old_host", url)
    write_files(mount_point, NAMES)
    for removed_node, added_node in (("cache0", "cache3"), ("cache1", "cache4")):
        machines.start_waiting_server(added_node, FIRST_MACHINES)
        machines.run_change("machine", "remove", url, removed_node, "--add", added_node)
    machines.require_redundancy(url)

    rebooted_nodes = FIRST_MACHINES[:2] if is_control else FIRST_MACHINES
    # The creation races with the first poll of cache2 by its partners.
    for _ in range(MAX_REBOOT_COUNT):
        for node in rebooted_nodes:
            machines.erase_machine(node)
        time.sleep(0.5)
        for node in rebooted_nodes:
            machines.start_ring_server(node, FIRST_MACHINES)
        has_second_pool = wait_until(lambda: "pool" in machines.list_pool_files("cache0"), 2)
        if has_second_pool:
            break
    time.sleep(3)

    write_files(mount_point, ["later"])
    if errors := list_bad_files(mount_point, NAMES):
        return f"the running mount fails: {errors[:3]}"
    if not has_second_pool:
        return None
    bugs = ["the removed cache0 has created a second pool, while the first one serves"]
    new_mount_point = machines.try_mount("new_host", url)
    if new_mount_point is None:
        bugs.append("a new mount fails: " + machines.read_log("new_host", 1).strip())
    elif errors := list_bad_files(new_mount_point, [*NAMES, "later"]):
        bugs.append(f"a new mount lacks {len(errors)} confirmed files")
    # The remedy for a list without a running machine of the pool.
    current_machines = ["cache2", "cache3", "cache4"]
    machines.stop_server("cache2")
    machines.start_ring_server("cache2", current_machines)
    if not machines.is_redundant_within(machines.get_ring_url(current_machines), 10):
        bugs.append("cache2 has files of the second pool, and does not rejoin with an updated list")
    return bugs


run_test(test)
