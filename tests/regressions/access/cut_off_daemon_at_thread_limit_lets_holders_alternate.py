#!/usr/bin/env python3
"""A remote host loses its server while a program holds the flock of a directory. Its daemon can
create no further thread, and two programs take turns at the lock. The host must stop granting it.
With --control, the daemon can create threads.
"""
import fcntl
import os
import resource
import signal
import threading
import time

from harness.access_cluster import AccessCluster
from harness.listener_cluster import run_test
from harness.waiting import wait_until

WAITING_CALL_COUNT = 100
LEASE_SECONDS = 2


def take_turns(descriptor, grant_times):
    while True:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        grant_times.append(time.monotonic())
        time.sleep(0.2)
        fcntl.flock(descriptor, fcntl.LOCK_UN)
        time.sleep(0.01)


def start_thread(function, *arguments):
    threading.Thread(target=function, args=arguments, daemon=True).start()


def test_outage(binary, is_control):
    with AccessCluster(
        binary, mkfs_options=["--lease", f"{LEASE_SECONDS}s"], is_remote=True
    ) as cluster:
        host = cluster.start_host("--reconnect-timeout", "never", has_listener=False)
        os.mkdir(f"{host.path}/job")
        grant_times = []
        for _ in range(2):
            start_thread(take_turns, os.open(f"{host.path}/job", os.O_RDONLY), grant_times)
        # RLIMIT_NPROC does not apply to root, but a new thread also needs memory for its stack.
        with open(f"/proc/{host.process.pid}/statm") as statistics:
            size = int(statistics.read().split()[0]) * resource.getpagesize() + (4 << 20)
        if not is_control:
            resource.prlimit(host.process.pid, resource.RLIMIT_AS, (size, size))
        wait_until(lambda: grant_times, 30)
        cluster.server.send_signal(signal.SIGSTOP)
        try:
            for index in range(WAITING_CALL_COUNT):
                start_thread(os.path.exists, f"{host.path}/{index}")
            has_stopped = wait_until(
                lambda: time.monotonic() - grant_times[-1] > LEASE_SECONDS, 5 * LEASE_SECONDS
            )
        finally:
            cluster.server.send_signal(signal.SIGCONT)
        return [] if has_stopped else ["the host has granted the flock for four leases"]


run_test(test_outage)
