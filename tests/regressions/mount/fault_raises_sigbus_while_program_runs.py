#!/usr/bin/env python3
"""A host may start a file that another host has open O_RDWR. A load through that host's mapping
must then work, since no second host maps it for writing and the pool is not full. With --control,
the program is not started.
"""
import mmap
import os
import shutil
import subprocess
import time

from harness.mount_cluster import run_test


def test_fault(cluster, is_control):
    first, second = cluster.start_hosts(2)
    shutil.copy("/bin/sleep", f"{first}/sleep")
    descriptor = os.open(f"{first}/sleep", os.O_RDWR)
    if not is_control:
        try:
            cluster.child_pids.add(subprocess.Popen([f"{second}/sleep", "10"]).pid)
        except OSError:
            return None
    time.sleep(0.2)

    def load_first_byte():
        assert mmap.mmap(descriptor, 0)[0] == 0x7F

    status = cluster.wait_for_child(cluster.start_child(load_first_byte))
    if status != 0:
        return f"the loading process ended with status {status}"


run_test(test_fault)
