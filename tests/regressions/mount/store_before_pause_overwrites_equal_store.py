#!/usr/bin/env python3
"""Host A stores into a mapping, and is paused beyond its lease. Host B maps the file, breaks the
mapping lock, stores "B" and then the original value into that byte, and saves each with msync.
Expected: B's last store stays after A has resumed (P1). With --control, A is not paused.
"""
import mmap
import time

from harness.files import read_file
from harness.mount_cluster import run_test
from fenced_store_steps import FencedMapping


def store_twice(path):
    with open(path, "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        for value in b"B.":
            mapping[0] = value
            mapping.flush()


def test_stores(cluster, is_control):
    mapping = FencedMapping(cluster, should_fence=False)
    if not is_control:
        cluster.pause_host(0)
    store_twice(mapping.remote_path)
    time.sleep(1)
    cluster.resume_host(0)
    time.sleep(2)
    is_synchronized, content = mapping.try_msync(), read_file(mapping.remote_path)[:1]
    if content != b".":
        return f"the file has {content}, and the success of A's msync is {is_synchronized}"


run_test(test_stores, "tcp")
