#!/usr/bin/env python3
"""A host that has a directory open, but not locked, is paused beyond its lease while two other
hosts take and release a flock on that directory. After it has resumed, a new descriptor on it must
get the flock, which nobody holds. With --control, the host is not paused.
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
    for _ in range(3):
        holder = os.open(f"{second}/directory", os.O_RDONLY)
        if not try_flock(holder, fcntl.LOCK_EX, 20):
            raise SetupError("the second host did not get the lock within 20 s")
        os.close(holder)
        cluster.resume_host(0)
        time.sleep(1)
    third = cluster.add_host()
    descriptors = [os.open(f"{host}/directory", os.O_RDONLY) for host in (second, third)]
    time.sleep(1)
    for descriptor in descriptors:
        os.close(descriptor)
    if not try_flock(os.open(f"{first}/directory", os.O_RDONLY), fcntl.LOCK_EX, 15):
        return "the resumed host did not get a free directory lock within 15 s"


run_test(test_directory_lock)
