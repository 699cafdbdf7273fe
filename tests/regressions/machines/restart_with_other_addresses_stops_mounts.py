#!/usr/bin/env python3
"""A running mount fails for good if the address of a primary has passed to another machine of the
pool.

All servers stop cleanly, and start again with their names and files. Two machines have exchanged
their IP addresses, as containers or DHCP clients can. One machine starts 2 s after the others. The
mount connects to the remembered numeric address of a partition's primary, reaches the primary of
another partition, and takes that for "another pool".

With --control, the machines keep their addresses.
"""
import time

from harness.waiting import wait_until
from harness.named_machines import list_bad_files, run_test, write_files

MACHINES = ["cache0", "cache1", "cache2"]
NAMES = [f"entry{index}" for index in range(24)]


def test(machines, is_control):
    url = machines.start_ring(MACHINES)
    mount_point = machines.mount_pool("host", url)
    write_files(mount_point, NAMES)
    for node in MACHINES:
        machines.servers[node].terminate()
    for node in MACHINES:
        machines.servers[node].wait(20)
    if not is_control:
        machines.exchange_addresses("cache0", "cache1")
    for node in ("cache1", "cache2"):
        machines.start_ring_server(node, MACHINES)
    time.sleep(2)
    machines.start_ring_server("cache0", MACHINES)
    machines.require_redundancy(url)
    if list_bad_files(machines.mount_pool("new_host", url), NAMES):
        return "a new mount lacks files"
    if wait_until(lambda: not list_bad_files(mount_point, NAMES), 20, 0.5):
        return None
    print(machines.read_log("host"))
    errors = list_bad_files(mount_point, NAMES)
    return (
        f"20 s after the pool is redundant again, {len(errors)} of {len(NAMES)} reads of the "
        f"running mount fail ({errors[0][1]}), although a new mount reads all files"
    )


run_test(test)
