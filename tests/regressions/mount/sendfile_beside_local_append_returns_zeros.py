#!/usr/bin/env python3
"""sendfile() returns no zero byte from a file that its own host and another one append to.
With --control, only the other host appends.
"""
import os

from harness.mount_cluster import run_test
from sendfile_steps import find_zeros_in_copies


def test_copies(cluster, is_control):
    return find_zeros_in_copies(cluster, os.O_RDONLY, not is_control, 100000)


run_test(test_copies)
