#!/usr/bin/env python3
"""A host is fenced after a store, and another host then writes to other bytes of that page. A
stat() of the path must save the store or fail. A failure must neither repeat nor hide the loss from
a rename. With --control, there is no fence.
"""
import os

from harness.files import read_file
from harness.mount_cluster import run_test
from harness.system_calls import get_errno_name
from fenced_store_steps import FencedMapping


def test_stat(cluster, is_control):
    mapping = FencedMapping(cluster, not is_control)
    mapping.write_remotely(1, b"B")
    error, content = get_errno_name(os.stat, mapping.path), read_file(mapping.remote_path)[:2]
    if error is None and content != b"AB":
        return f"stat() has succeeded, and the file has {content}"
    if error is not None:
        errors = [
            error,
            get_errno_name(os.stat, mapping.path),
            get_errno_name(os.rename, mapping.path, f"{mapping.path}.renamed"),
        ]
        if errors != ["EIO", None, "EIO"] or content != b".B":
            return f"two stat() calls and a rename give {errors}, and the file has {content}"


run_test(test_stat, "tcp")
