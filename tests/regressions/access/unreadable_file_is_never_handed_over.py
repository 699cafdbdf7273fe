#!/usr/bin/env python3
"""The daemons are not root, and have --default-permissions. Host A stores into a mapping, and sets
the file's mode to 0200. Expected: a fault through an earlier descriptor on host B loads the store.
"""
import functools
import mmap
import os

from harness.listener_cluster import run_test
from permission_steps import check_case, does_call_succeed


def load_after_chmod(first, second):
    descriptors = [os.open(f"{path}/file", os.O_RDWR | os.O_CREAT) for path in (first, second)]
    os.ftruncate(descriptors[0], 8192)
    mapping = mmap.mmap(descriptors[0], 0)
    mapping[0] = 1
    os.fchmod(descriptors[0], 0o200)
    return does_call_succeed(lambda: mmap.mmap(descriptors[1], 0)[0] != 1, 30)


run_test(functools.partial(check_case, load_after_chmod))
