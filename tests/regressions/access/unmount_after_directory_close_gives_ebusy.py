#!/usr/bin/env python3
"""A remote host's daemon is not root. A program keeps a directory open for 2 s and closes it. An
unmount must then succeed. With --control, the directory is closed at once.
"""
import os
import time

from harness.access_cluster import AccessCluster
from harness.listener_cluster import run_test
from harness.system_calls import check_call_result, get_outcome, libc
from unmount_steps import DAEMON_ID, open_directory

ROUND_COUNT = 10


def test_unmount(binary, is_control):
    with AccessCluster(binary, is_remote=True) as cluster:
        cluster.use_daemon_user(DAEMON_ID)
        errors = []
        for _ in range(ROUND_COUNT):
            host = cluster.start_host(has_listener=False)
            descriptor = open_directory(host.path)
            if not is_control:
                time.sleep(2)
            os.close(descriptor)
            if error := get_outcome(lambda: check_call_result(libc.umount(host.path.encode()))):
                errors.append(error)
            cluster.stop_host(host)
        return [f"of {ROUND_COUNT} unmounts, these failed: {errors}"] if errors else []


run_test(test_unmount)
