#!/usr/bin/env python3
"""While one host holds an exclusive flock on a directory, no other host may get it, also across
server pauses far below the lease and --reconnect-timeout. They last 2.5 s, and 1 s with --control.
"""
import fcntl
import os
import signal
import time

from harness.files import write_file
from harness.mount_cluster import run_test
from harness.system_calls import get_errno_name


def try_lock_repeatedly(path, end_path):
    while not os.path.exists(end_path):
        try:
            descriptor = os.open(path, os.O_RDONLY)
        except OSError:
            continue
        if not get_errno_name(fcntl.flock, descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB):
            return 1
        os.close(descriptor)
        time.sleep(0.002)


def test_directory_lock(cluster, is_control):
    first, second = cluster.start_hosts(2)
    end_path, pids = f"{cluster.directory}/end", []
    for index in range(4):
        os.mkdir(f"{second}/{index}")
        fcntl.flock(os.open(f"{second}/{index}", os.O_RDONLY), fcntl.LOCK_EX)
        pids.append(cluster.start_child(try_lock_repeatedly, f"{first}/{index}", end_path))
    for _ in range(12):
        time.sleep(0.3)
        cluster.server.send_signal(signal.SIGSTOP)
        time.sleep(1 if is_control else 2.5)
        cluster.server.send_signal(signal.SIGCONT)
    write_file(end_path, b"")
    grant_count = sum(cluster.wait_for_child(pid) == 1 for pid in pids)
    if grant_count:
        return f"{grant_count} of 4 directory locks were granted while another host held them"


run_test(test_directory_lock, "tcp")
