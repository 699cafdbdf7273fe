#!/usr/bin/env python3
"""An io_uring write at a size that another host has outdated succeeds at once (P2).
With --control, this host has extended the file.
"""
import os

from harness.files import write_file
from harness.mount_cluster import run_test
from asynchronous_steps import IORING_OP_WRITE, Ring


def test_write(cluster, is_control):
    first, second = cluster.start_hosts(2)
    write_file(f"{second}/file", b"0000")
    descriptor = os.open(f"{first}/file", os.O_WRONLY)
    os.pwrite(os.open(f"{first if is_control else second}/file", os.O_WRONLY), b"1111", 4)
    if (result := Ring().run_request(IORING_OP_WRITE, descriptor, 4, b"22")) != 2:
        return f"the write of 2 bytes returned {result}"


run_test(test_write)
