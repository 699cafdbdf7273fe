#!/usr/bin/env python3
"""With --allow-other, setxattr() after an open with O_TRUNC does not wait for a timeout, also for a
caller outside the daemon's PID namespace.
"""
import os
import time

from harness.files import write_file
from harness.load_cluster import run_test
from pid_namespace_steps import start_hosts


def test(cluster, is_control):
    mount = start_hosts(cluster, is_control, "--allow-other")[0]
    for index in range(3):
        write_file(f"{mount}/{index}", b"content")
        descriptor = os.open(f"{mount}/{index}", os.O_WRONLY | os.O_TRUNC)
        start_time = time.monotonic()
        os.setxattr(descriptor, "user.name", b"value")
        if time.monotonic() - start_time < 2:
            return None
    return "each setxattr() after open(O_TRUNC) took 2 s or more"


run_test(test)
