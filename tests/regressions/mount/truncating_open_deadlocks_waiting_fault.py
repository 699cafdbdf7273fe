#!/usr/bin/env python3
"""A fault on host B waits for the mapping lock of `shared`, whose holder A is paused for 3 s.
Meanwhile, host C appends to the file, and another process of B opens it with O_TRUNC. Expected:
once A resumes, both calls end (the fault may raise SIGBUS), and B can lock another file. With
--control, C does not append. --variant=SECONDS sets the timeout.
"""
import fcntl
import mmap
import os
import time

from harness.files import write_file
from harness.mount_cluster import run_test
from harness.waiting import wait_or_fail
from handover_steps import map_file, start_lock_holder, wait_for_exit


def test_truncating_open(cluster, is_control):
    first, second, third = cluster.start_hosts(3)
    path = f"{second}/shared"
    for name in ("shared", "unrelated"):
        write_file(f"{third}/{name}", b"x" * 100)
    start_lock_holder(cluster, f"{first}/shared")
    cluster.pause_host(0)
    is_mapped = mmap.mmap(-1, 1)

    def load_byte():
        mapping = map_file(path)
        is_mapped[0] = 1
        return mapping[0]

    def lock_unrelated_file():
        fcntl.flock(os.open(f"{second}/unrelated", os.O_RDONLY), fcntl.LOCK_EX)

    pids = {"fault": cluster.start_child(load_byte)}
    wait_or_fail(lambda: is_mapped[0], 20, "the mapping of `shared`")
    time.sleep(1)
    if not is_control:
        with open(f"{third}/shared", "ab") as file:
            file.write(b"appended")
    wait_for_exit(cluster, cluster.start_child(lambda: os.close(os.open(path, os.O_RDONLY))), 2)
    pids["open"] = cluster.start_child(write_file, path, b"new")
    time.sleep(1)
    cluster.resume_host(0)
    start_time = time.monotonic()
    time.sleep(1)
    pids["unrelated flock"] = cluster.start_child(lock_unrelated_file)
    timeout = int(cluster.arguments.variant or 20)
    blocked = []
    for name, pid in pids.items():
        status = wait_for_exit(cluster, pid, max(0, start_time + timeout - time.monotonic()))
        print(f"{name}: exit status {status} after {time.monotonic() - start_time:.0f} s")
        if status is None:
            blocked.append(name)
    return blocked and f"{blocked} still wait {timeout} s after host A has resumed"


run_test(test_truncating_open)
