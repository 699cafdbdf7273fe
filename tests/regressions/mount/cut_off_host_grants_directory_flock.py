#!/usr/bin/env python3
"""A remote host that has a directory open, but not locked, loses its server beyond its lease, and a
host that maps the pool takes the directory's flock. The first host must refuse it to its old
descriptor, and grant it after the outage and the unlock. With --control, there is no outage.
"""
import fcntl
import os
import signal

from harness.locks import try_flock
from harness.mount_cluster import run_test
from harness.verdict import SetupError
from harness.waiting import wait_or_fail


def is_lock_refused(descriptor):
    if not try_flock(descriptor, fcntl.LOCK_EX, 0):
        return True
    fcntl.flock(descriptor, fcntl.LOCK_UN)


def test_directory_lock(cluster, is_control):
    (first,) = cluster.start_hosts(1, ["--lease", "2s"])
    cluster.url = cluster.pool
    second = cluster.add_host()
    os.mkdir(f"{first}/directory")
    contender = os.open(f"{first}/directory", os.O_RDONLY)
    if not is_control:
        cluster.server.send_signal(signal.SIGSTOP)
    holder = os.open(f"{second}/directory", os.O_RDONLY)
    fcntl.flock(holder, fcntl.LOCK_EX)
    try:
        wait_or_fail(lambda: is_lock_refused(contender), 20, "a refusal")
    except SetupError:
        return "for 20 s, the host granted the exclusive flock that another host holds"
    cluster.server.send_signal(signal.SIGCONT)
    if try_flock(contender, fcntl.LOCK_EX, 2):
        return "after the outage, the host granted the exclusive flock that another host holds"
    os.close(holder)
    if not try_flock(contender, fcntl.LOCK_EX, 30):
        return "the host did not grant the free lock within 30 s"
    # Without a contender, the lock in the pool stays intact.
    fcntl.flock(contender, fcntl.LOCK_UN)
    if not is_control:
        cluster.server.send_signal(signal.SIGSTOP)
        wait_or_fail(lambda: is_lock_refused(contender), 20, "a refusal in the second outage")
        cluster.server.send_signal(signal.SIGCONT)
    if not try_flock(contender, fcntl.LOCK_EX, 30):
        return "the host did not grant the free lock within 30 s after the second outage"


run_test(test_directory_lock, "tcp")
