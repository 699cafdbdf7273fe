#!/usr/bin/env python3
"""Another host extends a mapped file within its last page. A store into the new bytes is saved, or
msync gives EIO. With --control, fstat precedes the store, which must then be saved.
"""
import mmap
import os

from harness.files import read_file, write_file
from harness.mount_cluster import run_test
from harness.system_calls import get_errno_name


def test_store(cluster, is_control):
    first, second = cluster.start_hosts(2)
    for index in range(10):
        write_file(f"{first}/{index}", bytes(200))
        descriptor = os.open(f"{first}/{index}", os.O_RDWR)
        mapping = mmap.mmap(descriptor, 0)
        os.ftruncate(descriptor, 100)
        assert mapping[0] == 0
        os.truncate(f"{second}/{index}", 200)
        if is_control:
            os.fstat(descriptor)
        mapping[50:150] = b"b" * 100
        error = get_errno_name(mapping.flush)
        count = read_file(f"{second}/{index}").count(b"b")
        if (count, error) != (100, None) and (is_control or error != "EIO" or count < 50):
            return f"{count} of 100 stored bytes were saved, and msync gave {error}"


run_test(test_store)
