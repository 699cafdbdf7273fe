#!/usr/bin/env python3
"""A modification time that another host sets after a store stays when the store is saved, as on a
local file system. With --control, the host of the mapping sets it.
"""
import mmap
import os

from harness.files import write_file
from harness.mount_cluster import run_test


def test_time(cluster, is_control):
    first, second = cluster.start_hosts(2)
    write_file(f"{first}/file", b"o")
    mapping = mmap.mmap(os.open(f"{first}/file", os.O_RDWR), 1)
    mapping[:] = b"n"
    os.utime(f"{first if is_control else second}/file", (1000, 1000))
    mapping.flush()
    if (modification_time := os.stat(f"{second}/file").st_mtime) != 1000:
        return f"the modification time is {modification_time}, expected 1000"


run_test(test_time)
