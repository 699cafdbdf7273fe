#!/usr/bin/env python3
"""stat() of a path saves the mapped stores, also for a caller outside the daemon's PID namespace.
Another process looks up an unrelated name.
"""
import mmap
import os

from harness.files import read_file, write_file
from harness.load_cluster import run_test
from pid_namespace_steps import start_hosts


def test(cluster, is_control):
    first, second = start_hosts(cluster, is_control)
    write_file(f"{first}/unrelated", b"")
    write_file(f"{first}/file", bytes(8))

    def poll_status():
        while True:
            os.stat(f"{first}/unrelated")

    cluster.start_child(poll_status)
    mapping, stale_count = mmap.mmap(os.open(f"{first}/file", os.O_RDWR), 8), 0
    for index in range(1000):
        mapping[:] = b"%08d" % index
        os.stat(f"{first}/file")
        stale_count += read_file(f"{second}/file") != b"%08d" % index
    if stale_count:
        return f"the other host read old bytes after {stale_count} of 1000 calls of stat()"
    return None


run_test(test)
