#!/usr/bin/env python3
"""A host loads from the second page of a mapping, overwrites a byte of that page with pwrite(), and
stores into the first page. It is then fenced, and no other host uses the file. A stat() of the path
must save the store. With --control, there is no pwrite().
"""
import ctypes
import os

from harness.files import read_file
from harness.mount_cluster import run_test
from fenced_store_steps import PAGE_SIZE, FencedMapping


def test_local_write(cluster, is_control):
    mapping = FencedMapping(cluster, should_fence=False)
    mapping.load_from_second_page()
    if not is_control:
        descriptor = os.open(mapping.path, os.O_WRONLY)
        os.pwrite(descriptor, b"B", PAGE_SIZE)
        os.close(descriptor)
    ctypes.memmove(mapping.address + 1, b"C", 1)
    cluster.fence_paused_host(0)
    os.stat(mapping.path)
    content, is_synchronized = read_file(mapping.remote_path)[:3], mapping.try_msync()
    if content != b"AC." or not is_synchronized:
        return f"the file has {content}, and the success of msync is {is_synchronized}"


run_test(test_local_write, "tcp")
