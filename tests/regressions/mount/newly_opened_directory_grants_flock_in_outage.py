#!/usr/bin/env python3
"""A remote host opens a directory without locking it, and at once loses its server beyond its
lease. A host that maps the pool takes the directory's flock. The first host must refuse it. With
--control, the outage starts 5 s after the open.
"""
import fcntl
import os
import signal
import time

from harness.locks import try_flock
from harness.mount_cluster import run_test


def test_directory_lock(cluster, is_control):
    (first,) = cluster.start_hosts(1, ["--lease", "2s"])
    cluster.url = cluster.pool
    second = cluster.add_host()
    os.mkdir(f"{first}/directory")
    contender = os.open(f"{first}/directory", os.O_RDONLY)
    if is_control:
        time.sleep(5)
    cluster.server.send_signal(signal.SIGSTOP)
    holder = os.open(f"{second}/directory", os.O_RDONLY)
    fcntl.flock(holder, fcntl.LOCK_EX)
    deadline = time.monotonic() + 20
    while try_flock(contender, fcntl.LOCK_EX, 0):
        fcntl.flock(contender, fcntl.LOCK_UN)
        if time.monotonic() > deadline:
            return "for 20 s, the host granted the exclusive flock that another host holds"
        time.sleep(0.1)


run_test(test_directory_lock, "tcp")
