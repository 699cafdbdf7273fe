#!/usr/bin/env python3
"""With --allow-other, setxattr() after chmod() does not wait for a timeout, also for a caller
outside the daemon's PID namespace.
"""
import os
import time

from harness.files import write_file
from harness.load_cluster import run_test
from pid_namespace_steps import start_hosts


def test(cluster, is_control):
    path = f"{start_hosts(cluster, is_control, '--allow-other')[0]}/file"
    write_file(path, b"")
    descriptor = os.open(path, os.O_RDWR)
    for mode in (0o640, 0o600, 0o660):
        os.fchmod(descriptor, mode)
        start_time = time.monotonic()
        os.setxattr(descriptor, "user.name", b"value")
        if time.monotonic() - start_time < 2:
            return None
    return "each setxattr() took 2 s or more"


run_test(test)
