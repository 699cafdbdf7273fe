#!/usr/bin/env python3
"""A mount silently gets another pool if a removed machine of its URL answers 200 ms before the
others.

cache1 and cache2 are removed. cache2 is stopped, and cache1 joins another pool with the same token,
whose machines have changed too. The URL still names cache0, a running machine of the first pool.
cache0 is paused for 1 s while a host mounts, and that host gets the other pool.

With --control, cache0 is not paused, and the mount is refused or gets the first pool.
"""
import os
import signal
import threading

from harness.named_machines import list_bad_files, run_test, write_files

MACHINES = ["cache0", "cache1", "cache2"]
OTHER_MACHINES = ["staging0", "staging1", "staging2"]
NAMES = [f"entry{index}" for index in range(12)]


def test(machines, is_control):
    url = machines.start_ring(MACHINES)
    write_files(machines.mount_pool("first_host", url), NAMES)
    for removed_node, added_node in (("cache1", "cache3"), ("cache2", "cache4")):
        machines.start_waiting_server(added_node, MACHINES)
        machines.run_change("machine", "remove", url, removed_node, "--add", added_node)
        machines.erase_machine(removed_node)
    other_url = machines.start_ring(OTHER_MACHINES)
    write_files(machines.mount_pool("staging_host", other_url), ["staging_entry"])
    machines.start_waiting_server("cache1", OTHER_MACHINES)
    machines.run_change("machine", "add", other_url, "cache1")

    machines.get_address("second_host")
    if not is_control:
        machines.servers["cache0"].send_signal(signal.SIGSTOP)
        threading.Timer(1, machines.servers["cache0"].send_signal, [signal.SIGCONT]).start()
    mount_point = machines.try_mount("second_host", url)
    if mount_point is None:
        print("the mount is refused:", machines.read_log("second_host", 1))
    elif errors := list_bad_files(mount_point, NAMES):
        return f"the mount lacks {len(errors)} confirmed files, and lists {os.listdir(mount_point)}"
    return None


run_test(test)
