#!/usr/bin/env python3
"""Another host writes to a mapped page, and a program then stores a whole record into it. The file
must have that record, not a mix of the two (P2). With --control, fstat precedes the store.
"""
import mmap
import os

from harness.files import read_file, write_file
from harness.mount_cluster import run_test
from harness.system_calls import get_errno_name


def test_store(cluster, is_control):
    first, second = cluster.start_hosts(2)
    write_file(f"{first}/file", b"idle 0")
    descriptor = os.open(f"{first}/file", os.O_RDWR)
    mapping = mmap.mmap(descriptor, 0)
    mapping[:] = b"idle 0"
    cluster.pause_host(0)  # Keeps the periodic update from refreshing the page.
    os.pwrite(os.open(f"{second}/file", os.O_WRONLY), b"busy 1", 0)
    if is_control:
        cluster.resume_host(0)
        os.fstat(descriptor)
    mapping[:] = b"idle 2"
    cluster.resume_host(0)
    error = get_errno_name(mapping.flush)
    if (content := read_file(f"{second}/file")) != b"idle 2":
        return f"the file has {content}, and msync gave {error}"


run_test(test_store)
