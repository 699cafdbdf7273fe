#!/usr/bin/env python3
"""Host B extends a file from 0 to 10000 bytes. A caller outside the PID namespace of host A's
daemon takes a lock, reads the current size, and truncates the file to 5000 bytes, a size that it
has never had. Expected: success.
"""
import fcntl
import os

from harness.files import write_file
from harness.load_cluster import run_test
from pid_namespace_steps import start_hosts


def test(cluster, is_control):
    first, second = start_hosts(cluster, is_control)
    write_file(f"{first}/file", b"")
    descriptor = os.open(f"{first}/file", os.O_RDWR)
    write_file(f"{second}/file", b"x" * 10000)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    if os.fstat(descriptor).st_size != 10000:
        raise RuntimeError("fstat() does not give the size 10000")
    try:
        os.ftruncate(descriptor, 5000)
    except BlockingIOError:
        return "ftruncate(5000) after flock() and fstat() gave EAGAIN"
    size = os.stat(f"{second}/file").st_size
    return None if size == 5000 else f"the size is {size} after ftruncate(5000)"


run_test(test)
