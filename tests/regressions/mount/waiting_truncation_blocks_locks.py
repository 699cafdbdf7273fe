#!/usr/bin/env python3
"""A fault on host B waits for the mapping lock of `shared`, whose holder A is paused, and a
truncation on B waits for that fault. Host C appends to the file. Expected: B locks another file.
With --control, A is not paused.
"""
import fcntl
import mmap
import os

from harness.files import write_file
from harness.mount_cluster import run_test
from harness.waiting import wait_or_fail
from handover_steps import map_file, start_lock_holder, wait_for_blocked_process, wait_for_exit


def test_waiting_truncation(cluster, is_control):
    first, second, third = cluster.start_hosts(3)
    for name in ("shared", "unrelated"):
        write_file(f"{third}/{name}", bytes(100))
    start_lock_holder(cluster, f"{first}/shared")
    if not is_control:
        cluster.pause_host(0)
    is_mapped = mmap.mmap(-1, 1)

    def load_byte():
        mapping = map_file(f"{second}/shared")
        is_mapped[0] = 1
        return mapping[0]

    def lock_file():
        fcntl.flock(os.open(f"{second}/unrelated", os.O_RDONLY), fcntl.LOCK_EX)

    load_pid = cluster.start_child(load_byte)
    wait_or_fail(lambda: is_mapped[0], 20, "the mapping of `shared`")
    wait_for_blocked_process(load_pid)
    truncation_pid = cluster.start_child(os.truncate, f"{second}/shared", 50)
    wait_for_blocked_process(truncation_pid)
    for size in (100, 5000):
        with open(f"{third}/shared", "ab") as file:
            file.write(b"x" * size)
        if (status := wait_for_exit(cluster, cluster.start_child(lock_file), 30)) != 0:
            return f"the flock of `unrelated` has the exit status {status} after 30 s"
    cluster.resume_host(0)
    statuses = [wait_for_exit(cluster, pid, 30) for pid in (load_pid, truncation_pid)]
    if statuses != [1, 0]:
        return f"the load and the truncation have the exit statuses {statuses}"


run_test(test_waiting_truncation)
