#!/usr/bin/env python3
"""Four programs of one host take turns in a directory's flock, so that it is almost never free.
Another host must get its time slices. If that host closes the directory while a program holds the
lock, the first daemon must stop waiting for it. With --control, the four do not lock.
"""
import fcntl
import os
import signal
import time

from harness.mount_cluster import run_test
from harness.verdict import SetupError
from harness.waiting import wait_or_fail

PROGRAM_COUNT, ROUND_COUNT, HOLD_SECONDS, TIMEOUT = 4, 3, 0.2, 60


def lock_repeatedly(path, is_control, ready_pipe):
    is_reported = False
    while True:
        descriptor = os.open(path, os.O_RDONLY)
        if not is_control:
            fcntl.flock(descriptor, fcntl.LOCK_EX)
        if not is_reported:
            is_reported = os.write(ready_pipe, b"x")
        time.sleep(HOLD_SECONDS)
        os.close(descriptor)


def lock_in_rounds(path):
    signal.alarm(TIMEOUT)
    for _ in range(ROUND_COUNT):
        descriptor = os.open(path, os.O_RDONLY)
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        os.close(descriptor)
        time.sleep(PROGRAM_COUNT * HOLD_SECONDS)


def check_turns(cluster, first, second, is_control):
    os.mkdir(f"{first}/directory")
    read_end, write_end = os.pipe()
    programs = [
        cluster.start_child(lock_repeatedly, f"{first}/directory", is_control, write_end)
        for _ in range(PROGRAM_COUNT)
    ]
    for _ in programs:
        os.read(read_end, 1)
    status = cluster.wait_for_child(cluster.start_child(lock_in_rounds, f"{second}/directory"))
    for program in programs:
        cluster.kill_child(program)
    if status != 0:
        return f"the second host did not get the lock {ROUND_COUNT} times within {TIMEOUT} s"


def check_cancellation(cluster, first, second):
    def is_daemon_waiting():
        with open("/proc/locks") as locks:
            return any("->" in line and f" {cluster.daemons[0].pid} " in line for line in locks)

    os.mkdir(f"{first}/other")
    holder = os.open(f"{first}/other", os.O_RDONLY)
    fcntl.flock(holder, fcntl.LOCK_EX)
    contender = os.open(f"{second}/other", os.O_RDONLY)
    wait_or_fail(is_daemon_waiting, 30, "the wait of the first daemon")
    os.close(contender)
    try:
        wait_or_fail(lambda: not is_daemon_waiting(), 30, "the end of that wait")
    except SetupError:
        return "the daemon waits for a lock that no other host needs"


def test_directory_lock(cluster, is_control):
    first, second = cluster.start_hosts(2)
    return check_turns(cluster, first, second, is_control) or check_cancellation(
        cluster, first, second
    )


run_test(test_directory_lock)
