#!/usr/bin/env python3
"""The daemons of a mapped pool are not root. A program opens and closes a directory that another
host has open. An unmount must then succeed. With --control, no other host has it open.
"""
import os

from harness.access_cluster import AccessCluster
from harness.listener_cluster import run_test
from harness.system_calls import check_call_result, get_outcome, libc
from unmount_steps import DAEMON_ID, open_directory

ROUND_COUNT = 30


def test_unmount(binary, is_control):
    with AccessCluster(binary) as cluster:
        cluster.use_daemon_user(DAEMON_ID)
        other = cluster.start_host(has_listener=False)
        if not is_control:
            open_directory(other.path)
        errors = []
        for _ in range(ROUND_COUNT):
            host = cluster.start_host(has_listener=False)
            os.close(open_directory(host.path))
            if error := get_outcome(lambda: check_call_result(libc.umount(host.path.encode()))):
                errors.append(error)
            cluster.stop_host(host)
        return [f"of {ROUND_COUNT} unmounts, {len(errors)} failed"] if errors else []


run_test(test_unmount)
