#!/usr/bin/env python3
"""One host appends to a file beside a stat() loop, and follows its end with sendfile(). The page
cache must never have zeros in place of a record (P2). With --control, there is no stat().
"""
import os
import time

from harness.files import write_file
from harness.mount_cluster import run_test
from harness.workloads import poll_status
from sendfile_steps import append_locally


def read_cached_bytes(descriptor, offset, size, pipe):
    return os.read(pipe[0], os.sendfile(pipe[1], descriptor, offset, size))


def test_tail(cluster, is_control):
    (mount,) = cluster.start_hosts(1)
    path = f"{mount}/log"
    write_file(path, b"y")
    cluster.start_child(append_locally, path)
    if not is_control:
        cluster.start_child(poll_status, path)
    descriptor, pipe = os.open(path, os.O_RDONLY), os.pipe()
    deadline, offset = time.monotonic() + 10, 0
    while time.monotonic() < deadline:
        content = read_cached_bytes(descriptor, offset, 4096, pipe)
        # One call can combine a dropped page with a later size, but the next cannot find that page.
        if 0 in content and 0 in read_cached_bytes(descriptor, offset, len(content), pipe):
            return f"the cached page has {content.count(0)} zeros from {offset + content.index(0)}"
        offset += len(content) - 1


run_test(test_tail)
