#!/usr/bin/env python3
"""Host B is paused while its fault waits for the mapping lock. The holder A releases the lock.
Expected: a fault on host C gets the free lock within 9 s (250 ms). With --control, B runs.
"""
import time

from harness.files import write_file
from harness.mount_cluster import run_test
from handover_steps import map_file, start_lock_holder, wait_for_exit


def test_delay(cluster, is_control):
    first, second, third = cluster.start_hosts(3)
    write_file(f"{first}/file", bytes(8192))
    holder_pid = start_lock_holder(cluster, f"{first}/file")
    cluster.pause_host(0)  # This only extends the 250 ms for which B waits.
    cluster.start_child(lambda: map_file(f"{second}/file")[0])
    time.sleep(1)
    if not is_control:
        cluster.pause_host(1)
    cluster.resume_host(0)
    cluster.kill_child(holder_pid)
    time.sleep(1)
    start_time = time.monotonic()
    status = wait_for_exit(cluster, cluster.start_child(lambda: map_file(f"{third}/file")[0]), 60)
    if (duration := time.monotonic() - start_time) > 9 or status != 1:
        return f"the fault took {duration:.1f} s, and the exit status is {status}"


run_test(test_delay)
