#!/usr/bin/env python3
"""On a pool without free records, a flock of a directory that nobody has locked must be granted or
fail, as that of a file fails with ENOLCK (P5). With --control, the pool is not filled.
"""
import fcntl
import os
import signal

from harness.files import write_file
from harness.mount_cluster import run_test
from harness.system_calls import get_errno_name


def lock_directory(path):
    signal.alarm(10)
    get_errno_name(lambda: fcntl.flock(os.open(path, os.O_RDONLY), fcntl.LOCK_EX))


def test_directory_lock(cluster, is_control):
    (host,) = cluster.start_hosts(1, ["--max-entries", "2000"], size="64M")
    os.mkdir(f"{host}/directory")
    for index in range(100 if is_control else 10**5):
        if get_errno_name(write_file, f"{host}/{index}", b""):
            break
    for index in range(100):
        if error := get_errno_name(
            fcntl.flock, os.open(f"{host}/{index}", os.O_RDONLY), fcntl.LOCK_EX
        ):
            break
    if (
        cluster.wait_for_child(cluster.start_child(lock_directory, f"{host}/directory"))
        == -signal.SIGALRM
    ):
        return f"flock of a free directory did not return within 10 s; that of a file gives {error}"


run_test(test_directory_lock)
