#!/usr/bin/env python3
"""Once another host's append has returned, copy_file_range through an earlier descriptor copies the
new bytes. AIO and io_uring reads use the same size. With --control, the append runs on the same
host.
"""
import os

from harness.files import write_file
from harness.mount_cluster import run_test


def test_copy(cluster, is_control):
    first, second = cluster.start_hosts(2)
    write_file(f"{first}/source", b"old")
    source = os.open(f"{first}/source", os.O_RDONLY)
    target = os.open(f"{first}/target", os.O_WRONLY | os.O_CREAT)
    os.write(
        os.open(f"{first if is_control else second}/source", os.O_WRONLY | os.O_APPEND), b"new"
    )
    byte_count = 0
    while copied_count := os.copy_file_range(source, target, 100):
        byte_count += copied_count
    if byte_count != 6:
        return f"copy_file_range reported the end of the file after {byte_count} of 6 bytes"


run_test(test_copy)
