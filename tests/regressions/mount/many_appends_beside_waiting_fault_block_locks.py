#!/usr/bin/env python3
"""A fault on host B waits for the mapping lock of `shared`, whose holder A is paused. C appends
300 records of 10 bytes, all within the page of that fault. Expected: after each append, B locks
another file (P3). With --control, A is not paused.
"""
import fcntl
import mmap
import os

from harness.files import write_file
from harness.mount_cluster import run_test
from harness.waiting import wait_or_fail
from handover_steps import map_file, start_lock_holder, wait_for_blocked_process, wait_for_exit


def test_appends(cluster, is_control):
    first, second, third = cluster.start_hosts(3)
    for name in ("shared", "unrelated"):
        write_file(f"{third}/{name}", bytes(100))
    start_lock_holder(cluster, f"{first}/shared")
    appender = os.open(f"{third}/shared", os.O_WRONLY | os.O_APPEND)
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
    for index in range(300):
        os.write(appender, b"x" * 10)
        if (status := wait_for_exit(cluster, cluster.start_child(lock_file), 20)) != 0:
            return f"after append {index + 1}, the flock has the exit status {status} after 20 s"


run_test(test_appends)
