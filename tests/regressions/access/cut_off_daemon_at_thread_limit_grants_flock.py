#!/usr/bin/env python3
"""A remote host opens a directory, and at once loses its server. Its daemon can create no further
thread, and each of its request threads waits for the server. The host must then refuse the flock.
With --control, no request waits.
"""
import os
import resource
import signal
import threading

from harness.access_cluster import AccessCluster
from harness.listener_cluster import run_test
from harness.locks import is_lock_refused
from harness.waiting import wait_until

WAITING_CALL_COUNT = 100


def test_outage(binary, is_control):
    with AccessCluster(binary, mkfs_options=["--lease", "4s"], is_remote=True) as cluster:
        host = cluster.start_host("--reconnect-timeout", "never", has_listener=False)
        os.mkdir(f"{host.path}/job")
        # RLIMIT_NPROC does not apply to root, but a new thread also needs memory for its stack.
        with open(f"/proc/{host.process.pid}/statm") as statistics:
            size = int(statistics.read().split()[0]) * resource.getpagesize() + (4 << 20)
        resource.prlimit(host.process.pid, resource.RLIMIT_AS, (size, size))
        threads = [
            threading.Thread(target=os.path.exists, args=(f"{host.path}/{index}",))
            for index in range(0 if is_control else WAITING_CALL_COUNT)
        ]
        descriptor = os.open(f"{host.path}/job", os.O_RDONLY)
        cluster.server.send_signal(signal.SIGSTOP)
        try:
            for thread in threads:
                thread.start()
            is_refused = wait_until(lambda: is_lock_refused(descriptor), 20)
        finally:
            cluster.server.send_signal(signal.SIGCONT)
        for thread in threads:
            thread.join()
        return [] if is_refused else ["the host has granted the flock for five leases"]


run_test(test_outage)
