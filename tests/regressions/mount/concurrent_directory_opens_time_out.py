#!/usr/bin/env python3
"""Many threads of a remote host each open a deep directory that another host has open. Every open
must succeed. With --control, the other host has none open.
"""
import collections
import concurrent.futures
import os

from harness.mount_cluster import run_test
from harness.system_calls import get_errno_name

DIRECTORY_COUNT, DEPTH = 256, 96


def test_opens(cluster, is_control):
    (remote,) = cluster.start_hosts(1)
    cluster.url = cluster.pool
    mapped = cluster.add_host()
    parent = "/d" * DEPTH
    os.makedirs(mapped + parent)
    remote_parent, mapped_parent = (os.open(host + parent, os.O_PATH) for host in (remote, mapped))
    names = [str(index) for index in range(DIRECTORY_COUNT)]
    for name in names:
        os.mkdir(name, dir_fd=mapped_parent)
        if not is_control:
            os.open(name, os.O_RDONLY, dir_fd=mapped_parent)

    def open_directory(name):
        return get_errno_name(lambda: os.open(name, os.O_RDONLY, dir_fd=remote_parent))

    with concurrent.futures.ThreadPoolExecutor(DIRECTORY_COUNT) as executor:
        errors = collections.Counter(filter(None, executor.map(open_directory, names)))
    if errors:
        return f"of {DIRECTORY_COUNT} opens, these failed: {dict(errors)}"


run_test(test_opens, "tcp")
