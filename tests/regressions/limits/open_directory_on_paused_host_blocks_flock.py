#!/usr/bin/env python3
"""A paused host that has a directory open, and never locked it, does not block another host's flock
(B3). With --control, the paused host has another directory open.
"""
import fcntl
import os
import signal
import time

from mount_harness import run_test


def lock_directory(path):
    signal.alarm(10)
    fcntl.flock(os.open(path, os.O_RDONLY), fcntl.LOCK_EX)


def hold_directory_open(path):
    os.open(path, os.O_RDONLY)
    time.sleep(60)


def test_directory_lock(cluster, is_control):
    first, second = cluster.start_hosts(2)
    for name in ("locked", "other"):
        os.mkdir(f"{second}/{name}")
    cluster.start_child(hold_directory_open, f"{first}/{'other' if is_control else 'locked'}")
    time.sleep(1)
    cluster.daemons[0].send_signal(signal.SIGSTOP)
    if cluster.wait_for_child(cluster.start_child(lock_directory, f"{second}/locked")) != 0:
        return "flock did not succeed within 10 s, although no process holds the lock"


run_test(test_directory_lock)
