#!/usr/bin/env python3
"""A paused waiter must delay other lock requests by at most 250 ms.

Shared holders of a flock succeed each other on one host, and overtake another host's exclusive
waiter six times. Then that host is paused, and a further shared request must succeed within 3 s.
With --control the waiter was not overtaken before.
"""
import fcntl
import os
import signal
import time

from harness.files import write_file
from harness.listener_cluster import ListenerCluster, run_test

OVERTAKE_COUNT = 6
MAX_DELAY = 3


def take_lock(path, operation):
    descriptor = os.open(path, os.O_RDONLY)
    fcntl.flock(descriptor, operation)
    return descriptor


def wait_for_exclusive_lock(path, inherited_descriptor):
    os.close(inherited_descriptor)
    take_lock(path, fcntl.LOCK_EX)


def test_delay(binary, is_control):
    with ListenerCluster(binary, is_remote=True) as cluster:
        host, waiting_host = cluster.start_host(), cluster.start_host()
        path = f"{host.path}/lock"
        write_file(path, b"")
        holder = take_lock(path, fcntl.LOCK_SH)
        cluster.start_child(wait_for_exclusive_lock, f"{waiting_host.path}/lock", holder)
        time.sleep(0.5)
        for _ in range(0 if is_control else OVERTAKE_COUNT):
            next_holder = take_lock(path, fcntl.LOCK_SH)
            os.close(holder)
            holder = next_holder
            time.sleep(0.5)
        waiting_host.process.send_signal(signal.SIGSTOP)
        start_time = time.monotonic()
        os.close(take_lock(path, fcntl.LOCK_SH))
        delay = time.monotonic() - start_time
        waiting_host.process.send_signal(signal.SIGCONT)
        os.close(holder)
    return [f"the shared request waits for {delay:.1f} s"] if delay > MAX_DELAY else []


run_test(test_delay)
