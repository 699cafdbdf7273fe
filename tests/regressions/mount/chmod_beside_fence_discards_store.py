#!/usr/bin/env python3
"""A host stores into a mapping, and calls chmod() both before and after it is fenced. No other host
uses the file, so msync must save the store. With --control, there is no fence.
"""
import os

from harness.files import read_file
from harness.mount_cluster import run_test
from fenced_store_steps import FencedMapping


def test_chmod(cluster, is_control):
    mapping = FencedMapping(cluster, should_fence=False)
    os.chmod(mapping.path, 0o600)
    if not is_control:
        cluster.fence_paused_host(0)
    os.chmod(mapping.path, 0o644)
    is_synchronized, content = mapping.try_msync(), read_file(mapping.remote_path)[:2]
    if content != b"A." or not is_synchronized:
        return f"the file has {content}, and the success of msync is {is_synchronized}"


run_test(test_chmod, "tcp")
