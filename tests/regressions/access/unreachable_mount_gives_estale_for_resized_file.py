#!/usr/bin/env python3
"""The daemon of host A has neither root nor user namespaces, and its mount is detached. Host B then
shortens a closed file. Expected: A reads the new content. With --control, A stays mounted.
"""
import os
import subprocess

from harness.access_cluster import AccessCluster
from harness.files import read_file, write_file
from harness.listener_cluster import run_test
from harness.users import deny_user_namespaces, run_as_user

DAEMON_ID = 65534


def read_after_truncation(first, second, is_control):
    os.chdir(first)
    write_file("file", b"ab")
    if not is_control:
        subprocess.run(["fusermount3", "-uz", first], check=True)
    os.truncate(f"{second}/file", 1)
    return read_file("file")


def test_read(binary, is_control):
    with AccessCluster(binary) as cluster:
        os.chmod(cluster.start_host(has_listener=False).path, 0o777)
        cluster.use_daemon_user(DAEMON_ID)
        deny_user_namespaces()
        first, second = (cluster.start_host(has_listener=False).path for _ in range(2))
        result = run_as_user(DAEMON_ID, lambda: read_after_truncation(first, second, is_control))
        if result == b"a":
            return []
        return [f"reading a file that another host has shortened gives {result}"]


run_test(test_read)
