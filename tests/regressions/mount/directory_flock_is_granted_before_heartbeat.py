#!/usr/bin/env python3
"""Remote hosts each have a directory open, and lose their server for about one lease. A host that
maps the pool waits for each flock. No lock is held during the outage, so no directory may have two
holders after it. With --control, there is no outage. --variant sets --reconnect-timeout.
"""
import fcntl
import os
import random
import signal
import time

from harness.locks import try_flock
from harness.mount_cluster import run_test
from harness.verdict import SetupError
from harness.waiting import wait_or_fail

HOST_COUNT, LEASE_SECONDS, DURATION_SECONDS = 6, 2, 40


def is_lock_refused(descriptor):
    if not try_flock(descriptor, fcntl.LOCK_EX, -1):
        return True
    fcntl.flock(descriptor, fcntl.LOCK_UN)


def find_shared_lock(pairs):
    """Keeps each lock that is granted. Returns the index of a pair that has both, or None."""
    holders, deadline = set(), time.monotonic() + 1
    while time.monotonic() < deadline:
        for index, pair in enumerate(pairs):
            holders.update(
                descriptor for descriptor in pair if try_flock(descriptor, fcntl.LOCK_EX, -1)
            )
            if holders.issuperset(pair):
                return index
        time.sleep(0.002)
    return None


def test_directory_lock(cluster, is_control):
    options = ["--reconnect-timeout", cluster.arguments.variant or "1s"]
    mounts = cluster.start_hosts(HOST_COUNT, ["--lease", f"{LEASE_SECONDS}s"], options)
    cluster.url = cluster.pool
    mapped = cluster.add_host()
    descriptors = []
    for index, mount in enumerate(mounts):
        os.mkdir(f"{mount}/{index}")
        descriptors.append(os.open(f"{mount}/{index}", os.O_RDONLY))
    deadline = time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline:
        for descriptor in descriptors:
            if not try_flock(descriptor, fcntl.LOCK_EX, 20):
                raise SetupError("a free lock was not granted within 20 s")
            fcntl.flock(descriptor, fcntl.LOCK_UN)
        time.sleep(1.2)
        outage_seconds = LEASE_SECONDS + random.uniform(-0.3, 0.1)
        end_time = time.monotonic() + outage_seconds
        if not is_control:
            cluster.server.send_signal(signal.SIGSTOP)
            wait_or_fail(lambda: all(map(is_lock_refused, descriptors)), 20, "the refusals")
        contenders = [os.open(f"{mapped}/{index}", os.O_RDONLY) for index in range(HOST_COUNT)]
        time.sleep(max(0, end_time - time.monotonic()))
        cluster.server.send_signal(signal.SIGCONT)
        if (index := find_shared_lock(list(zip(descriptors, contenders)))) is not None:
            return f"after an outage of {outage_seconds:.2f} s, two hosts got the lock of {index}"
        for contender in contenders:
            os.close(contender)
    return None


run_test(test_directory_lock, "tcp")
