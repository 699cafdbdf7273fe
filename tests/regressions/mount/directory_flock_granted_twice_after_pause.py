#!/usr/bin/env python3
"""A host that has a directory open, but not locked, is paused beyond its lease, and another host
takes an exclusive flock on that directory. After the first host has resumed, a new descriptor on it
must not get the flock while the other host holds it. With --control, the host is not paused.
"""
import fcntl
import os
import time

from harness.locks import try_flock
from harness.mount_cluster import run_test
from harness.verdict import SetupError


def test_directory_lock(cluster, is_control):
    first, second = cluster.start_hosts(2, ["--lease", "2s"])
    os.mkdir(f"{first}/directory")
    os.open(f"{first}/directory", os.O_RDONLY)
    if not is_control:
        cluster.pause_host(0)
    holder = os.open(f"{second}/directory", os.O_RDONLY)
    if not try_flock(holder, fcntl.LOCK_EX, 20):
        raise SetupError("the second host did not get the lock within 20 s")
    cluster.resume_host(0)
    time.sleep(3)
    if try_flock(os.open(f"{first}/directory", os.O_RDONLY), fcntl.LOCK_EX, 2):
        return (
            "3 s after the pause, a new descriptor got the exclusive flock that another host holds"
        )


run_test(test_directory_lock)
