#!/usr/bin/env python3
"""A process locks bytes 0 to 9 through one descriptor and bytes 10 to 19 through another. Its host
is paused beyond the lease, and another host locks the whole file. Writes through both descriptors
must then fail. With --control, the second range starts at byte 11.
"""
import fcntl
import os

from harness.files import write_file
from harness.mount_cluster import run_test
from harness.system_calls import get_errno_name


def test_broken_lock(cluster, is_control):
    first, second = cluster.start_hosts(2, ["--lease", "2s"])
    write_file(f"{first}/file", bytes(100))
    descriptors = [os.open(f"{first}/file", os.O_RDWR) for _ in range(2)]
    fcntl.lockf(descriptors[0], fcntl.LOCK_EX, 10, 0)
    fcntl.lockf(descriptors[1], fcntl.LOCK_EX, 10, 11 if is_control else 10)
    cluster.pause_host(0)
    holder = os.open(f"{second}/file", os.O_RDWR)
    fcntl.lockf(holder, fcntl.LOCK_EX)
    os.pwrite(holder, b"B", 0)
    cluster.resume_host(0)
    errors = [get_errno_name(os.pwrite, descriptor, b"A", 0) for descriptor in descriptors]
    if not all(errors):
        return (
            f"the writes gave the errors {errors}, and the lock holder reads"
            f" {os.pread(holder, 1, 0)}, expected b'B'"
        )


run_test(test_broken_lock)
