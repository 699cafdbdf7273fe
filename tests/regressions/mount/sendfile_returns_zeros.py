#!/usr/bin/env python3
"""sendfile() returns no zero byte from an O_RDWR descriptor of a file that another host appends to.
With --control, the descriptor is O_RDONLY.
"""
import os

from harness.mount_cluster import run_test
from sendfile_steps import find_zeros_in_copies


def test_copies(cluster, is_control):
    return find_zeros_in_copies(cluster, os.O_RDONLY if is_control else os.O_RDWR, False, 1000)


run_test(test_copies)
