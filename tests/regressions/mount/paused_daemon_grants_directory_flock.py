#!/usr/bin/env python3
"""A host has a directory open, but not locked, and its daemon is paused beyond the lease. Another
host takes the directory's flock. The first host must refuse it to its old descriptor. With
--control, the daemon is not paused.
"""
import fcntl
import os

from harness.locks import try_flock
from harness.mount_cluster import run_test
from harness.verdict import SetupError


def test_directory_lock(cluster, is_control):
    first, second = cluster.start_hosts(2, ["--lease", "2s"])
    os.mkdir(f"{first}/directory")
    contender = os.open(f"{first}/directory", os.O_RDONLY)
    if not is_control:
        cluster.pause_host(0)
    holder = os.open(f"{second}/directory", os.O_RDONLY)
    if not try_flock(holder, fcntl.LOCK_EX, 60):
        raise SetupError("the second host did not get the lock within 60 s")
    is_granted = try_flock(contender, fcntl.LOCK_EX, 0)
    cluster.resume_host(0)
    if is_granted:
        return "the paused host granted the exclusive flock that another host holds"


run_test(test_directory_lock)
