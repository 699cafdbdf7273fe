#!/usr/bin/env python3
"""With --allow-other, setxattr() after chmod() and another host's resize does not wait for a
timeout, also for a caller outside the daemon's PID namespace.
"""
import os
import time

from harness.files import write_file
from harness.load_cluster import run_test
from pid_namespace_steps import start_hosts


def test(cluster, is_control):
    first, second = start_hosts(cluster, is_control, "--allow-other")
    for index in range(3):
        write_file(f"{first}/{index}", b"")
        descriptor = os.open(f"{first}/{index}", os.O_RDWR)
        os.fchmod(descriptor, 0o600)
        os.truncate(f"{second}/{index}", 1)
        start_time = time.monotonic()
        os.setxattr(descriptor, "user.name", b"value")
        if time.monotonic() - start_time < 2:
            return None
    return "each setxattr() took 2 s or more"


run_test(test)
