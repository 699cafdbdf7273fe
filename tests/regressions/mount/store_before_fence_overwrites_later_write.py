#!/usr/bin/env python3
"""A host is fenced after a store, and another host writes that byte before the rejoin. The write
must stay (P1), and msync must fail. With --control, there is neither a fence nor a write.
"""
from harness.files import read_file
from harness.mount_cluster import run_test
from fenced_store_steps import FencedMapping


def test_write(cluster, is_control):
    mapping = FencedMapping(cluster, should_fence=False)
    if not is_control:
        cluster.fence_paused_host(0, lambda: mapping.write_remotely(0, b"B"))
    is_synchronized, content = mapping.try_msync(), read_file(mapping.remote_path)[:1]
    if (is_synchronized, content) != ((True, b"A") if is_control else (False, b"B")):
        return f"the file has {content}, and the success of msync is {is_synchronized}"


run_test(test_write, "tcp")
