#!/usr/bin/env python3
"""The daemons are not root. Host A is unmounted with `fusermount3 -uz` while a process keeps a
mapping. Expected: a fault on host B returns A's store. With --control, A stays mounted.
"""
import mmap
import os
import signal
import subprocess
import time

from harness.access_cluster import AccessCluster
from harness.listener_cluster import run_test
from harness.system_calls import libc
from harness.verdict import SetupError
from harness.waiting import wait_until

DAEMON_ID, PR_SET_DUMPABLE = 65534, 4


def start_child(function):
    if pid := os.fork():
        return pid
    try:
        os.setgroups([])
        os.setgid(DAEMON_ID)
        os.setuid(DAEMON_ID)
        libc.prctl(PR_SET_DUMPABLE, 1, 0, 0, 0)
        function()
    finally:
        os._exit(0)


def test_handover(binary, is_control):
    with AccessCluster(binary) as cluster:
        cluster.use_daemon_user(DAEMON_ID)
        first, second = (cluster.start_host(has_listener=False).path for _ in range(2))
        cluster.daemon_uid = None
        os.chmod(cluster.start_host(has_listener=False).path, 0o777)
        flags = mmap.mmap(-1, 2)

        def hold_mapping():
            descriptor = os.open(f"{first}/file", os.O_RDWR | os.O_CREAT, 0o600)
            os.ftruncate(descriptor, 8192)
            mapping = mmap.mmap(descriptor, 0)
            mapping[0] = 1
            if not is_control:
                subprocess.run(["fusermount3", "-uz", first], check=True)
            flags[0] = 1
            time.sleep(60)

        def load_byte():
            flags[1] = mmap.mmap(os.open(f"{second}/file", os.O_RDWR), 0)[0]

        pids = [start_child(hold_mapping)]
        if wait_until(lambda: flags[0], 20):
            pids.append(start_child(load_byte))
            wait_until(lambda: flags[1], 15)
        has_loaded = flags[1]
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
            status = os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])
        if not flags[0]:
            raise SetupError("host A has not mapped the file")
        return [] if has_loaded else [f"the fault has not returned in 15 s; exit status {status}"]


run_test(test_handover)
