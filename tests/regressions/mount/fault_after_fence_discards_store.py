#!/usr/bin/env python3
"""A host is fenced after a store, and then faults on another page. No other host changes the file,
so msync must save the store. With --control, there is no fence.
"""
from harness.files import read_file
from harness.mount_cluster import run_test
from fenced_store_steps import FencedMapping


def test_fault(cluster, is_control):
    mapping = FencedMapping(cluster, not is_control)
    mapping.load_from_second_page()
    is_synchronized, content = mapping.try_msync(), read_file(mapping.remote_path)[:2]
    if content != b"A." or not is_synchronized:
        return f"the file has {content}, and the success of msync is {is_synchronized}"


run_test(test_fault, "tcp")
