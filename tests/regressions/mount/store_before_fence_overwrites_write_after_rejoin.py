#!/usr/bin/env python3
"""A host is fenced after a store, and rejoins. Another host then writes that byte. The write must
stay (P1), whether the store was saved before it or is discarded. With --control, there is neither a
fence nor a write.
"""
from harness.files import read_file
from harness.mount_cluster import run_test
from fenced_store_steps import FencedMapping


def test_write(cluster, is_control):
    mapping = FencedMapping(cluster, not is_control)
    if not is_control:
        mapping.write_remotely(0, b"B")
    is_synchronized, content = mapping.try_msync(), read_file(mapping.remote_path)[:1]
    if content != (b"A" if is_control else b"B"):
        return f"the file has {content}, and the success of msync is {is_synchronized}"


run_test(test_write, "tcp")
