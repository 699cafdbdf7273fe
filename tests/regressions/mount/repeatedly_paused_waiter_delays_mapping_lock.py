#!/usr/bin/env python3
"""A fault on host B waits for the mapping lock. B is paused and overtaken by A or C, and resumes
while that holder is paused, five times. Expected: B's sixth pause delays a fault by less than 6 s
(250 ms). With --control, only the first pause is made.
"""
import time

from harness.files import write_file
from harness.mount_cluster import run_test
from handover_steps import map_file, start_lock_holder, wait_for_blocked_process

PAUSE_COUNT = 6


def test_delay(cluster, is_control):
    hosts = cluster.start_hosts(3)
    write_file(f"{hosts[0]}/file", bytes(8192))
    holder_index = 0
    start_lock_holder(cluster, f"{hosts[0]}/file")
    cluster.pause_host(holder_index)
    wait_for_blocked_process(cluster.start_child(lambda: map_file(f"{hosts[1]}/file")[0]))
    for _ in range(1 if is_control else PAUSE_COUNT):
        cluster.pause_host(1)
        cluster.resume_host(holder_index)
        holder_index = 2 - holder_index
        start_time = time.monotonic()
        start_lock_holder(cluster, f"{hosts[holder_index]}/file")
        duration = time.monotonic() - start_time
        print(f"the fault took {duration:.1f} s")
        cluster.pause_host(holder_index)
        cluster.resume_host(1)
        time.sleep(1)
    if duration > 6:
        return f"the last fault took {duration:.1f} s"


run_test(test_delay)
