#!/usr/bin/env python3
"""A remote host was fenced during a pause and has joined again. A new process must be able to open
and map a file that no other host uses, although an older process still has that file open O_RDWR
and has mapped it earlier. With --control, the older process has closed it.
"""
import mmap
import os

from harness.files import write_file
from harness.mount_cluster import run_test


def load_first_byte(path):
    return mmap.mmap(os.open(path, os.O_RDONLY), 1, prot=mmap.PROT_READ)[0]


def test_mapping(cluster, is_control):
    (host,) = cluster.start_hosts(1, ["--lease", "2s"])
    write_file(f"{host}/file", bytes(4096))
    descriptor = os.open(f"{host}/file", os.O_RDWR)
    with mmap.mmap(descriptor, 4096) as mapping:
        assert mapping[0] == 0
    if is_control:
        os.close(descriptor)
    cluster.fence_paused_host(0)
    statuses = [
        cluster.wait_for_child(cluster.start_child(load_first_byte, f"{host}/file"))
        for _ in range(3)
    ]
    if any(statuses):
        return (
            f"three new processes that load through a new read-only mapping ended with {statuses}"
        )


run_test(test_mapping, "tcp")
