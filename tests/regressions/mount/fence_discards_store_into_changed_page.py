#!/usr/bin/env python3
"""A host is fenced after a store, and another host then writes to other bytes of that page. A
stat() of the path must save the store or fail (MAP4). With --control, there is no fence.
"""
import os

from fenced_store_harness import FencedMapping
from posix_harness import get_errno_name, read_file, run_test


def test_stat(cluster, is_control):
    mapping = FencedMapping(cluster, not is_control)
    mapping.write_remotely(1, b"B")
    error, content = get_errno_name(os.stat, mapping.path), read_file(mapping.remote_path)[:2]
    if error is None and content != b"AB":
        return f"stat() has succeeded, and the file has {content}"


run_test(test_stat, "tcp")
