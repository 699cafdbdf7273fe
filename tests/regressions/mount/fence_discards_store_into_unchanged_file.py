#!/usr/bin/env python3
"""A host is fenced after a store, and no other host changes the file. A stat() of its path must
save the store. With --control, there is no fence.
"""
import os

from harness.files import read_file
from harness.mount_cluster import run_test
from fenced_store_steps import FencedMapping


def test_stat(cluster, is_control):
    mapping = FencedMapping(cluster, not is_control)
    os.stat(mapping.path)
    content, is_synchronized = read_file(mapping.remote_path)[:2], mapping.try_msync()
    if content != b"A." or not is_synchronized:
        return f"the file has {content}, and the success of msync is {is_synchronized}"


run_test(test_stat, "tcp")
