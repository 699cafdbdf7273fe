#!/usr/bin/env python3
"""An append by a caller outside the daemon's PID namespace overwrites no record of another host.

It uses RWF_APPEND, or with --o-append a plain write() with O_APPEND. A local process calls stat().
A call that gives EAGAIN counts as refused.
"""
import mmap
import os
import sys
import time

from harness.files import read_file, write_file
from harness.load_cluster import run_test
from pid_namespace_steps import start_hosts


def test(cluster, is_control):
    first, second = start_hosts(cluster, is_control)
    write_file(f"{first}/log", b"")
    confirmed_sizes, deadline = memoryview(mmap.mmap(-1, 24)).cast("Q"), time.monotonic() + 10

    def append_records(host, index, has_append_flag):
        descriptor = os.open(f"{host}/log", os.O_WRONLY | os.O_APPEND * has_append_flag)
        while time.monotonic() < deadline:
            try:
                confirmed_sizes[index] += os.pwritev(
                    descriptor, [b"%d" % index * 100], 0, 0 if has_append_flag else os.RWF_APPEND
                )
            except BlockingIOError:
                pass

    def poll_status():
        while True:
            os.stat(f"{first}/log")

    for _ in range(2):
        cluster.start_child(poll_status)
    children = [
        cluster.start_child(append_records, first, 0, "--o-append" in sys.argv),
        cluster.start_child(append_records, second, 1, True),
    ]
    if any([cluster.wait_for_child(child) for child in children]):
        raise RuntimeError("an appending process has failed")
    content = read_file(f"{second}/log")
    actual, expected = [content.count(b"0"), content.count(b"1"), content.count(0)], list(
        confirmed_sizes
    )
    return (
        None
        if actual == expected
        else (
            f"the byte counts of host 0, host 1 and zeros are {actual}, but {expected} were"
            " confirmed"
        )
    )


run_test(test)
