#!/usr/bin/env python3
"""During the first fault on a file, another host shortens it and changes its mode. This host has
just extended the file, so its daemon does not know the kernel's size, and now looks the file up.
A record that the other host then appends must stay (P1). With --control, the mode stays the same.
"""
import os

from harness.mount_cluster import run_test
from delayed_read_steps import find_zeroed_record_after_shrink, look_up_path, start_waiting_call


def test_lookup(cluster, is_control):
    def start_lookup(path, remote_descriptor):
        if not is_control:
            os.fchmod(remote_descriptor, 0o600)
        return start_waiting_call(cluster, look_up_path, path)

    return find_zeroed_record_after_shrink(cluster, [start_lookup] * 3)


run_test(test_lookup)
