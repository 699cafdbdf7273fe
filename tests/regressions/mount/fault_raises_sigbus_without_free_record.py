#!/usr/bin/env python3
"""On a pool with free blocks but no free record, two hosts can store into a mapping of a range of
fallocate in turn. With --control, the pool is not filled.
"""
import mmap
import os

from harness.files import read_file
from harness.mount_cluster import run_test
from full_records_steps import MKFS_OPTIONS, use_all_records

FILE_SIZE = 1 << 20


def store_in_turn(hosts):
    mappings = [mmap.mmap(os.open(f"{host}/file", os.O_RDWR), FILE_SIZE) for host in hosts]
    for index, mapping in enumerate(mappings):
        mapping[index] = ord("a") + index
        mapping.flush()


def test_fault(cluster, is_control):
    hosts = cluster.start_hosts(2, MKFS_OPTIONS, size="64M")
    os.posix_fallocate(os.open(f"{hosts[0]}/file", os.O_WRONLY | os.O_CREAT), 0, FILE_SIZE)
    if not is_control:
        use_all_records(hosts[0])
    status = cluster.wait_for_child(cluster.start_child(store_in_turn, hosts))
    if status != 0 or read_file(f"{hosts[0]}/file")[:2] != b"ab":
        return f"the stores are missing, or their process ended with status {status}"


run_test(test_fault)
