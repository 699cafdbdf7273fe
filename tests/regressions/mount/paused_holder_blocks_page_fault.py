#!/usr/bin/env python3
"""Host A holds the mapping lock of `shared` and is paused. A process on host B loads from the file,
and host C appends to it. Expected: the load returns, and so do B's read of the file and its lock on
another file. With --control, A is not paused.
"""
import fcntl
import os
import time

from harness.files import read_file, write_file
from harness.mount_cluster import run_test
from handover_steps import map_file, start_lock_holder, wait_for_exit


def test_paused_holder(cluster, is_control):
    first, second, third = cluster.start_hosts(3)
    for name in ("shared", "unrelated"):
        write_file(f"{third}/{name}", bytes(100))
    start_lock_holder(cluster, f"{first}/shared")
    if not is_control:
        cluster.pause_host(0)
    pids = {"load": cluster.start_child(lambda: map_file(f"{second}/shared")[0] != 1)}
    time.sleep(1)
    with open(f"{third}/shared", "ab") as file:
        file.write(b"x")
    time.sleep(1)
    pids["read"] = cluster.start_child(lambda: not read_file(f"{second}/shared"))
    pids["flock of `unrelated`"] = cluster.start_child(
        lambda: fcntl.flock(os.open(f"{second}/unrelated", os.O_RDONLY), fcntl.LOCK_EX)
    )
    deadline = time.monotonic() + 10
    blocked_calls = [
        name
        for name, pid in pids.items()
        if wait_for_exit(cluster, pid, deadline - time.monotonic()) != 0
    ]
    cluster.resume_host(0)
    for pid in cluster.child_pids & set(pids.values()):
        wait_for_exit(cluster, pid, 20)
    if blocked_calls:
        return f"not successful after 10 s on host B: {blocked_calls}"


run_test(test_paused_holder)
