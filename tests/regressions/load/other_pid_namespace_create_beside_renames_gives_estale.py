#!/usr/bin/env python3
"""mkfifo() does not give ESTALE to a caller outside the daemon's PID namespace, while another host
renames a FIFO to that name and back, and another process looks up its other name.
"""
import errno
import os
import time

from harness.load_cluster import run_test
from pid_namespace_steps import start_hosts


def test(cluster, is_control):
    first, second = start_hosts(cluster, is_control)
    os.mkfifo(f"{second}/x")

    def rename_fifo():
        while True:
            os.rename(f"{second}/x", f"{second}/y")
            os.rename(f"{second}/y", f"{second}/x")

    def poll_status():
        while True:
            os.path.exists(f"{first}/x")

    for function in (rename_fifo, poll_status, poll_status):
        cluster.start_child(function)
    deadline = time.monotonic() + 5
    while time.monotonic() < deadline:
        try:
            # With the slash, an absent name gives ENOENT and is not created.
            os.mkfifo(f"{first}/y/")
        except OSError as error:
            if error.errno == errno.ESTALE:
                return "mkfifo() gave ESTALE"
            if error.errno not in (errno.EEXIST, errno.ENOENT):
                raise
    return None


run_test(test)
