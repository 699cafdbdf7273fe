#!/usr/bin/env python3
"""During the first fault on a file, another host shortens it, and the refresh of a stat() on this
host waits for the page. A record that the other host then appends must stay (P1), also if that
stat() is killed. With --control, there is no stat().
"""
import os

from harness.mount_cluster import run_test
from delayed_read_steps import find_zeroed_record_after_shrink, start_waiting_call


def test_stat(cluster, is_control):
    def start_stat(path, _):
        return None if is_control else start_waiting_call(cluster, os.stat, path)

    def kill_stat(path, descriptor):
        if pid := start_stat(path, descriptor):
            cluster.kill_child(pid)

    return find_zeroed_record_after_shrink(cluster, [start_stat, kill_stat] * 2)


run_test(test_stat, "tcp")
