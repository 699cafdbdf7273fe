#!/usr/bin/env python3
"""stat() of a path saves the mapped stores, also for a caller outside the daemon's PID namespace.
Another process looks up an unrelated name.
"""
import mmap
import os

from pid_namespace_harness import start_hosts
from record_harness import read_file, run_test, write_file


def test(cluster, is_control):
    first, second = start_hosts(cluster, is_control)
    write_file(f"{first}/unrelated")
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
