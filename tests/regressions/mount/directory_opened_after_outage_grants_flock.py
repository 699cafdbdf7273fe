#!/usr/bin/env python3
"""Remote hosts lose their server beyond the lease. As soon as it is back, each opens and locks a
directory, and a host that maps the pool tries the same lock. No directory may have two holders.
With --control, there is no outage.
"""
import fcntl
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness.locks import try_flock
from harness.mount_cluster import run_test

HOST_COUNT, LEASE_SECONDS, ROUND_COUNT = 6, 2, 6


def open_after_outage(path):
    while True:
        try:
            return os.open(path, os.O_RDONLY)
        except OSError:
            time.sleep(0.001)


def has_two_holders(remote_path, mapped_path):
    descriptors = [open_after_outage(remote_path), os.open(mapped_path, os.O_RDONLY)]
    results = [try_flock(descriptor, fcntl.LOCK_EX, 0.5) for descriptor in descriptors]
    for descriptor in descriptors:
        os.close(descriptor)
    return all(results)


def test_directory_lock(cluster, is_control):
    cluster.start_hosts(0, ["--lease", f"{LEASE_SECONDS}s"])
    # With distinct timeouts, the outage ends between two heartbeat attempts of some host.
    mounts = [
        cluster.add_host(["--reconnect-timeout", f"{1000 + 250 * index}ms"])
        for index in range(HOST_COUNT)
    ]
    cluster.url = cluster.pool
    mapped = cluster.add_host()
    for round_index in range(ROUND_COUNT):
        names = [f"{round_index}-{index}" for index in range(HOST_COUNT)]
        for name in names:
            os.mkdir(f"{mapped}/{name}")
        if not is_control:
            cluster.server.send_signal(signal.SIGSTOP)
        time.sleep(LEASE_SECONDS + 0.3 * (round_index + 1))
        with ThreadPoolExecutor(HOST_COUNT) as executor:
            results = [
                executor.submit(has_two_holders, f"{mount}/{name}", f"{mapped}/{name}")
                for mount, name in zip(mounts, names)
            ]
            time.sleep(0.1)
            cluster.server.send_signal(signal.SIGCONT)
        if count := sum(result.result() for result in results):
            return f"{count} of {HOST_COUNT} directories have two holders"
    return None


run_test(test_directory_lock, "tcp")
