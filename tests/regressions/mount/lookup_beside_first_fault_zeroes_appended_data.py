#!/usr/bin/env python3
"""During the first fault on a file, another host appends a record, this host looks the file up, the
other appends again, and this one writes to a later page. Both records must stay (P1). With
--control, the lookup is that of the directory.
"""
from harness.mount_cluster import run_test
from delayed_read_steps import find_zeroed_records


def test_lookup(cluster, is_control):
    return find_zeroed_records(cluster, should_look_up_file=not is_control)


run_test(test_lookup)
