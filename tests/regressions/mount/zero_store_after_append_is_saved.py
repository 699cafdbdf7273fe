#!/usr/bin/env python3
"""A process appends records, and zeroes the first byte of each through a mapping at once. Other
processes of its host load from that page and call fstat. Expected: every store is saved, although
the kernel also writes zeros beyond an old size. With --control, the other processes are left out.
"""
import mmap
import os
import time

from harness.files import read_file, write_file
from harness.mount_cluster import run_test

ROUND_COUNT, RECORD_COUNT, HEADER, RECORD = 10, 200, b"header..", b"record.."


def repeat_call(function, *arguments):
    while True:
        function(*arguments)
        time.sleep(0.00005)


def test_stores(cluster, is_control):
    first, second = cluster.start_hosts(2)
    write_file(f"{first}/file", bytes(4096))
    descriptor = os.open(f"{first}/file", os.O_RDWR | os.O_APPEND)
    mapping = mmap.mmap(descriptor, 0)
    mapping[: len(HEADER)] = HEADER
    mapping.flush()
    if not is_control:
        cluster.start_child(repeat_call, mapping.__getitem__, 0)
        cluster.start_child(repeat_call, os.fstat, descriptor)
    expected = HEADER + (b"\0" + RECORD[1:]) * RECORD_COUNT
    for round_index in range(ROUND_COUNT):
        os.ftruncate(descriptor, len(HEADER))
        for offset in range(len(HEADER), len(expected), len(RECORD)):
            os.write(descriptor, RECORD)
            mapping[offset] = 0
        mapping.flush()
        if (content := read_file(f"{second}/file")) != expected:
            return (
                f"round {round_index} has {content.count(0)} zero bytes instead of {RECORD_COUNT},"
                f" and {content.count(RECORD)} records without their store"
            )


run_test(test_stores)
