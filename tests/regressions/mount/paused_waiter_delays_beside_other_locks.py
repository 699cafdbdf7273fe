#!/usr/bin/env python3
"""A paused waiter delays others only briefly, also while other ranges of the file are in use.

With --control nobody uses another range.
"""
import fcntl
import os
import time

from harness.files import write_file
from harness.mount_cluster import run_test


def test(cluster, is_control):
    hosts = cluster.start_hosts(3)
    write_file(f"{hosts[0]}/file", b"")

    def lock_byte(host, offset, repeat_count=1):
        descriptor = os.open(f"{host}/file", os.O_RDWR)
        for _ in range(repeat_count):
            fcntl.lockf(descriptor, fcntl.LOCK_EX, 1, offset)
            fcntl.lockf(descriptor, fcntl.LOCK_UN, 1, offset)

    if not is_control:
        for offset in (10, 20, 30):
            cluster.start_child(lock_byte, hosts[0], offset, 10**9)
    holder = os.open(f"{hosts[0]}/file", os.O_RDWR)
    fcntl.lockf(holder, fcntl.LOCK_EX, 1, 0)
    cluster.start_child(lock_byte, hosts[1], 0)
    time.sleep(1)
    cluster.pause_host(1)
    fcntl.lockf(holder, fcntl.LOCK_UN, 1, 0)
    start_time = time.monotonic()
    pid = cluster.start_child(lock_byte, hosts[2], 0)
    while not os.waitid(os.P_PID, pid, os.WEXITED | os.WNOHANG | os.WNOWAIT):
        if time.monotonic() > start_time + 5:
            return "a free lock was not granted within 5 s"
        time.sleep(0.01)
    print(f"the lock was granted after {time.monotonic() - start_time:.2f} s")
    return "the waiter has failed" if cluster.wait_for_child(pid) else None


run_test(test, backend="tcp")
