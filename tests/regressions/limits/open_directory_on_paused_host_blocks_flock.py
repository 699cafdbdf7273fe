#!/usr/bin/env python3
"""A paused host that has a directory open, and never locked it, does not block another host's
flock. With --control, the paused host has another directory open.
"""
import fcntl
import os
import signal
import time

from harness.files import read_file
from harness.mount_cluster import run_test
from harness.waiting import wait_or_fail


def lock_directory(path):
    signal.alarm(10)
    fcntl.flock(os.open(path, os.O_RDONLY), fcntl.LOCK_EX)


def hold_directory_open(path, pipe):
    os.open(path, os.O_RDONLY)
    os.write(pipe, b"x")
    time.sleep(60)


def test_directory_lock(cluster, is_control):
    first, second = cluster.start_hosts(2)
    for name in ("locked", "other"):
        os.mkdir(f"{second}/{name}")
    read_end, write_end = os.pipe()
    open_path = f"{first}/{'other' if is_control else 'locked'}"
    cluster.start_child(hold_directory_open, open_path, write_end)
    os.read(read_end, 1)
    cluster.daemons[0].send_signal(signal.SIGSTOP)
    wait_or_fail(lambda: b") T " in read_file(f"/proc/{cluster.daemons[0].pid}/stat"), 30, "pause")
    if cluster.wait_for_child(cluster.start_child(lock_directory, f"{second}/locked")) != 0:
        return "flock did not succeed within 10 s, although no process holds the lock"


run_test(test_directory_lock)
