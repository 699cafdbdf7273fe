#!/usr/bin/env python3
"""Two hosts add records strictly in turn with lseek(SEEK_END) and write. Each must stay (P1, P2),
also while other processes call fstat on the file. With --control, they use another file.
"""
import os
import time

from harness.files import read_file
from harness.mount_cluster import run_test


def poll_status(path):
    descriptor = os.open(path, os.O_RDONLY | os.O_CREAT)
    for _ in range(10**8):
        os.fstat(descriptor)


def test_seek_end(cluster, is_control):
    hosts = cluster.start_hosts(2)
    for _ in range(2):
        cluster.start_child(poll_status, f"{hosts[0]}/{'other' if is_control else 'file'}")
    descriptors = [os.open(f"{host}/file", os.O_WRONLY | os.O_CREAT) for host in hosts]
    record_count, deadline = 0, time.monotonic() + 3
    while time.monotonic() < deadline:
        for descriptor in descriptors:
            os.lseek(descriptor, 0, os.SEEK_END)
            assert os.write(descriptor, b"%015d\n" % record_count) == 16
            record_count += 1
    lost_count = record_count - len(set(read_file(f"{hosts[1]}/file").split()))
    if lost_count:
        return f"{lost_count} of {record_count} confirmed records were overwritten"


run_test(test_seek_end)
