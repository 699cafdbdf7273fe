#!/usr/bin/env python3
"""Another host extends a mapped file within its last page, and a program stores into the new bytes.
They are saved, or msync fails, whichever call precedes it. With --control, the host of the mapping
extends the file, and no msync may fail.
"""
import mmap
import os

from harness.files import read_file, write_file
from harness.mount_cluster import run_test
from harness.system_calls import get_errno_name

CALLS = {
    "nothing": lambda descriptor: None,
    "fstat": os.fstat,
    "fchmod": lambda descriptor: os.fchmod(descriptor, 0o644),
    "fallocate": lambda descriptor: os.posix_fallocate(descriptor, 0, 300),
    "ftruncate": lambda descriptor: os.ftruncate(descriptor, 9000),
    "write_to_same_page": lambda descriptor: os.pwrite(descriptor, b"x", 300),
    "write_to_later_page": lambda descriptor: os.pwrite(descriptor, b"x", 9000),
}


def test_store(cluster, is_control):
    first, second = cluster.start_hosts(2)
    for name, call in CALLS.items():
        write_file(f"{first}/{name}", bytes(200))
        descriptor = os.open(f"{first}/{name}", os.O_RDWR)
        mapping = mmap.mmap(descriptor, 0)
        os.ftruncate(descriptor, 100)
        assert mapping[0] == 0
        os.truncate(f"{first if is_control else second}/{name}", 200)
        mapping[50:150] = b"b" * 100
        call(descriptor)
        error = get_errno_name(mapping.flush)
        count = read_file(f"{second}/{name}").count(b"b")
        if (count, error) != (100, None) and (is_control or error != "EIO"):
            return f"after {name}, {count} of 100 stored bytes were saved, and msync gave {error}"
        os.fstat(descriptor)
        mapping[50:150] = b"c" * 100
        error = get_errno_name(mapping.flush)
        if ((count := read_file(f"{second}/{name}").count(b"c")), error) != (100, None):
            return f"after {name} and fstat, {count} bytes were saved, and msync gave {error}"


run_test(test_store)
