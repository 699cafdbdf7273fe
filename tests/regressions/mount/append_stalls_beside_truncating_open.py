#!/usr/bin/env python3
"""An append does not wait for seconds while another process opens its file with O_TRUNC.

With --control that process omits O_TRUNC.
"""
import os
import time

from harness.files import write_file
from harness.mount_cluster import run_test


def test(cluster, is_control):
    path = f"{cluster.start_hosts(1)[0]}/file"
    write_file(path, b"")

    def open_repeatedly():
        while True:
            os.close(os.open(path, os.O_WRONLY | (0 if is_control else os.O_TRUNC)))

    cluster.start_child(open_repeatedly)
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    deadline = time.monotonic() + 10
    while (start_time := time.monotonic()) < deadline:
        os.write(descriptor, bytes(100_000))
        if (duration := time.monotonic() - start_time) > 4.5:
            return f"an append took {duration:.1f} s"
        if is_control:
            os.ftruncate(descriptor, 0)
    return None


run_test(test)
