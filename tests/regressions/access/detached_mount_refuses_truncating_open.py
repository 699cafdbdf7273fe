#!/usr/bin/env python3
"""The daemon of host A is not root, and is unmounted with `fusermount3 -uz` while a process has a
log open. Host B appends to the log. Expected: the process can reopen it with O_TRUNC through
/proc/self/fd, as `> /dev/stdout` does. With --control, A stays mounted.
"""
import os
import subprocess

from harness.access_cluster import AccessCluster
from harness.files import read_file, write_file
from harness.listener_cluster import run_test
from harness.system_calls import get_outcome
from harness.users import run_as_user

DAEMON_ID = 65534


def reopen_after_append(first, second, is_control):
    write_file(f"{second}/log", b"first\n")
    descriptor = os.open(f"{first}/log", os.O_WRONLY)
    if not is_control:
        subprocess.run(["fusermount3", "-uz", first], check=True)
    with open(f"{second}/log", "ab") as log:
        log.write(b"second\n")
    outcomes = [
        get_outcome(lambda: write_file(f"/proc/self/fd/{descriptor}", b"new\n")) for _ in range(3)
    ]
    return outcomes, read_file(f"{second}/log")


def test_reopen(binary, is_control):
    with AccessCluster(binary) as cluster:
        cluster.use_daemon_user(DAEMON_ID)
        first, second = (cluster.start_host(has_listener=False).path for _ in range(2))
        cluster.daemon_uid = None
        os.chmod(cluster.start_host(has_listener=False).path, 0o777)
        result = run_as_user(DAEMON_ID, lambda: reopen_after_append(first, second, is_control))
        return [] if result == ([None] * 3, b"new\n") else [f"the opens and content are {result}"]


run_test(test_reopen)
