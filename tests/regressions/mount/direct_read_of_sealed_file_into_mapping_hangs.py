#!/usr/bin/env python3
"""On a mapped pool, an O_DIRECT read of a sealed file into a shared mapping returns, also while
another process maps the target. With --control, the base file is not sealed.
"""
from harness.mount_cluster import run_test
from direct_read_steps import read_base_file_into_mapping

run_test(lambda cluster, is_control: read_base_file_into_mapping(cluster, not is_control, False))
