#!/usr/bin/env python3
"""During the first fault on a file, another host appends a record and changes the mode, this host
looks the file up, the other appends again, and this one writes to a later page. Both records must
stay (P1). With --control, the mode stays the same.
"""
from harness.mount_cluster import run_test
from delayed_read_steps import find_zeroed_records


def test_lookup(cluster, is_control):
    return find_zeroed_records(cluster, should_look_up_file=True, should_change_mode=not is_control)


run_test(test_lookup)
