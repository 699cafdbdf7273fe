#!/usr/bin/env python3
"""On a pool with neither a free record nor a free block, a flock of a directory that nobody has
locked must be granted or fail (P5). With --control, the pool is not filled.
"""
import fcntl
import os
import signal

from harness.mount_cluster import run_test
from harness.system_calls import get_errno_name
from full_records_steps import MKFS_OPTIONS, use_all_records


def lock_directories(host):
    signal.alarm(10)
    for index in range(20):
        descriptor = os.open(f"{host}/directory{index}", os.O_RDONLY)
        get_errno_name(fcntl.flock, descriptor, fcntl.LOCK_EX)


def test_directory_lock(cluster, is_control):
    (host,) = cluster.start_hosts(1, MKFS_OPTIONS, size="64M")
    for index in range(20):
        os.mkdir(f"{host}/directory{index}")
    descriptor = os.open(f"{host}/filler", os.O_WRONLY | os.O_CREAT)
    if not is_control:
        for size in (1 << 20, 4096):
            while not get_errno_name(os.write, descriptor, b"x" * size):
                pass
        use_all_records(host)
    if cluster.wait_for_child(cluster.start_child(lock_directories, host)) == -signal.SIGALRM:
        return "flock of a free directory did not return within 10 s"


run_test(test_directory_lock)
