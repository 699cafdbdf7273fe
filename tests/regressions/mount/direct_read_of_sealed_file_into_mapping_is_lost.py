#!/usr/bin/env python3
"""A read from the same mount into a shared mapping loses no data, also if it reads a sealed file
with O_DIRECT while another process maps the target. With --control, the base file is not sealed.
"""
from harness.mount_cluster import run_test
from direct_read_steps import read_base_file_into_mapping

run_test(
    lambda cluster, is_control: read_base_file_into_mapping(cluster, not is_control, True), "tcp"
)
