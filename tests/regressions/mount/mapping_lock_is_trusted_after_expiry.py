#!/usr/bin/env python3
"""A host with a writable mapping is paused beyond its lease, and another host maps the file. A
store of the resumed host must fail without overwriting the other's (P1). Once the other has closed
the file, the mapping must work again. With --control, no other host maps the file.
"""
import fcntl
import mmap
import os

from harness.files import read_file, write_file
from harness.mount_cluster import run_test
from harness.system_calls import get_errno_name


def test_expiry(cluster, is_control):
    first, second = cluster.start_hosts(2, ["--lease", "2s"])
    write_file(f"{first}/file", b"00")
    mapping = mmap.mmap(os.open(f"{first}/file", os.O_RDWR), 2)
    assert mapping[:] == b"00"
    fcntl.flock(os.open(f"{first}/lock", os.O_CREAT), fcntl.LOCK_EX)
    cluster.pause_host(0)
    mapping[:1] = b"a"
    fcntl.flock(os.open(f"{second}/lock", os.O_RDONLY), fcntl.LOCK_EX)  # Waits for the expiry.
    if not is_control:
        with open(f"{second}/file", "r+b") as file, mmap.mmap(file.fileno(), 2) as other_mapping:
            other_mapping[:1] = b"b"
    cluster.resume_host(0)
    outcomes = [(get_errno_name(mapping.flush), read_file(f"{second}/file"))]

    def store_second_byte():
        mapping[1:] = b"c"
        mapping.flush()

    status = cluster.wait_for_child(cluster.start_child(store_second_byte))
    outcomes.append((status, read_file(f"{second}/file")))
    expected = [(None, b"a0"), (0, b"ac")] if is_control else [("EIO", b"b0"), (0, b"bc")]
    if outcomes != expected:
        return f"the two stores gave {outcomes}, expected {expected}"


run_test(test_expiry)
