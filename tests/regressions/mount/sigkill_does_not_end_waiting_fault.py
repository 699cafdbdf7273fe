#!/usr/bin/env python3
"""A page fault waits for the mapping lock of a paused host. Expected: SIGKILL ends the process.
With --control, the holder is not paused.
"""
import os
import signal
import time

from harness.files import write_file
from harness.mount_cluster import run_test
from handover_steps import map_file, start_lock_holder, wait_for_exit


def test_kill(cluster, is_control):
    first, second = cluster.start_hosts(2)
    write_file(f"{first}/file", bytes(8192))
    start_lock_holder(cluster, f"{first}/file")
    if not is_control:
        cluster.pause_host(0)
    pid = cluster.start_child(lambda: map_file(f"{second}/file")[0])
    time.sleep(1)
    os.kill(pid, signal.SIGKILL)
    if wait_for_exit(cluster, pid, 20) is None:
        return "the faulting process still exists 20 s after SIGKILL"


run_test(test_kill)
