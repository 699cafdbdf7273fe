#!/usr/bin/env python3
"""A load from a read-only mapping works while another host has a writable one, also if the reader's
host has the file open O_RDWR. With --control, it has the file open O_WRONLY.
"""
import mmap
import os

from harness.files import write_file
from harness.mount_cluster import run_test


def load_first_byte(path):
    return mmap.mmap(os.open(path, os.O_RDONLY), 1, prot=mmap.PROT_READ)[0]


def test_load(cluster, is_control):
    first, second = cluster.start_hosts(2)
    write_file(f"{first}/file", bytes(1))
    mapping = mmap.mmap(os.open(f"{first}/file", os.O_RDWR), 1)
    assert mapping[0] == 0
    os.open(f"{second}/file", os.O_WRONLY if is_control else os.O_RDWR)
    if status := cluster.wait_for_child(cluster.start_child(load_first_byte, f"{second}/file")):
        return f"the reader ended with status {status}"


run_test(test_load)
