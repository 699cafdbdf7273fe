#!/usr/bin/env python3
"""The daemon is not root, and is unmounted with `fusermount3 -uz` while a process has a file open.
Another host resizes the file. Expected: the process can reopen it with O_RDWR | O_TRUNC through
/proc/self/fd. With --control, the mount stays attached.
"""
import os
import subprocess

from harness.access_cluster import AccessCluster
from harness.files import write_file
from harness.listener_cluster import run_test
from harness.system_calls import get_outcome
from harness.users import run_as_user

DAEMON_ID = 65534


def reopen_after_resize(first, second, is_control):
    write_file(f"{second}/file", b"first")
    descriptor = os.open(f"{first}/file", os.O_WRONLY)
    if not is_control:
        subprocess.run(["fusermount3", "-uz", first], check=True)
    os.truncate(f"{second}/file", 100)
    path = f"/proc/self/fd/{descriptor}"
    return get_outcome(lambda: os.close(os.open(path, os.O_RDWR | os.O_TRUNC)))


def test_reopen(binary, is_control):
    with AccessCluster(binary) as cluster:
        cluster.use_daemon_user(DAEMON_ID)
        first, second = (cluster.start_host(has_listener=False).path for _ in range(2))
        cluster.daemon_uid = None
        os.chmod(cluster.start_host(has_listener=False).path, 0o777)
        result = run_as_user(DAEMON_ID, lambda: reopen_after_resize(first, second, is_control))
        return [] if result is None else [f"the open gives {result}"]


run_test(test_reopen)
