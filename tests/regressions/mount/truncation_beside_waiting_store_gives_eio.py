#!/usr/bin/env python3
"""A store on host B waits for the mapping lock, whose holder A is paused. Another process of B
extends the file by a truncation, and host C appends meanwhile. A then resumes. No host writes after
the fault, so the store's msync must succeed. With --control, there is no truncation.
"""
import mmap
import os
import time

from harness.files import write_file
from harness.mount_cluster import run_test
from harness.system_calls import get_errno_name
from harness.verdict import SetupError
from harness.waiting import wait_or_fail
from handover_steps import map_file, start_lock_holder, wait_for_blocked_process, wait_for_exit

ROUND_COUNT = 10


def wait_for_size(path, size):
    """Returns after 5 s at the latest, since a truncation may wait for the fault."""
    deadline = time.monotonic() + 5
    while os.stat(path).st_size != size and time.monotonic() < deadline:
        time.sleep(0.01)


def test_truncation(cluster, is_control):
    first, second, third = cluster.start_hosts(3)
    failure_count = 0
    for index in range(ROUND_COUNT):
        write_file(f"{third}/{index}", b"i" * 100)
        holder_pid = start_lock_holder(cluster, f"{first}/{index}")
        cluster.pause_host(0)
        state = mmap.mmap(-1, 1)

        def store_and_save():
            mapping = map_file(f"{second}/{index}")
            state[0] = 1
            mapping[1] = 2
            wait_or_fail(lambda: state[0] == 2, 30, "the truncation")
            return int(get_errno_name(mapping.flush) is not None)

        store_pid = cluster.start_child(store_and_save)
        wait_or_fail(lambda: state[0], 20, "the mapping")
        wait_for_blocked_process(store_pid)
        if not is_control:
            truncation_pid = cluster.start_child(os.truncate, f"{second}/{index}", 5000)
            wait_for_size(f"{third}/{index}", 5000)
        with open(f"{third}/{index}", "ab") as file:
            file.write(b"x" * 20)
        cluster.resume_host(0)
        if not is_control and wait_for_exit(cluster, truncation_pid, 20) != 0:
            raise SetupError("the truncation has failed")
        state[0] = 2
        failure_count += wait_for_exit(cluster, store_pid, 20) != 0
        cluster.kill_child(holder_pid)
    return f"msync has failed in {failure_count} of {ROUND_COUNT} rounds" if failure_count else None


run_test(test_truncation)
