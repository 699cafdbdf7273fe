#!/usr/bin/env python3
"""A remote host has 500 directories open. It closes one that it has locked for over a second. Once
its daemon has answered the RELEASEDIR, no host has that directory open, and another host's
non-blocking flock() must succeed. With --control, the first host keeps no other directory open, and
closes each one at once.
"""
import fcntl
import os
import subprocess
import time

from harness.files import read_file
from harness.mount_cluster import run_test
from harness.system_calls import get_errno_name
from harness.waiting import wait_or_fail

OPEN_DIRECTORY_COUNT, ROUND_COUNT = 500, 20


def lock_directory(path):
    os.mkdir(path)
    descriptor = os.open(path, os.O_RDONLY)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    return descriptor


def count_failures(first, second, waiting_path, is_control):
    descriptors = []
    if not is_control:
        for index in range(OPEN_DIRECTORY_COUNT):
            lock_directory(f"{first}/other{index}")
        descriptors = [lock_directory(f"{first}/job{index}") for index in range(ROUND_COUNT)]
        time.sleep(3)
    failure_count = 0
    for index in range(ROUND_COUNT):
        os.close(lock_directory(f"{first}/job{index}") if is_control else descriptors[index])
        wait_or_fail(lambda: int(read_file(waiting_path)) == 0, 20, "the reply to the RELEASEDIR")
        descriptor = os.open(f"{second}/job{index}", os.O_RDONLY)
        if get_errno_name(fcntl.flock, descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB):
            failure_count += 1
        os.close(descriptor)
    return failure_count


def test_close(cluster, is_control):
    first, second = cluster.start_hosts(2)
    connections = f"{cluster.directory}/connections"
    os.mkdir(connections)
    subprocess.run(["mount", "-t", "fusectl", "none", connections], check=True)
    waiting_path = f"{connections}/{os.minor(os.stat(first).st_dev)}/waiting"
    if failure_count := count_failures(first, second, waiting_path, is_control):
        return f"{failure_count} of {ROUND_COUNT} flock() calls fail after the holder's close()"
    return None


run_test(test_close, backend="tcp")
