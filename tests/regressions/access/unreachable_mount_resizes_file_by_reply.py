#!/usr/bin/env python3
"""The daemon of host A has neither root nor user namespaces, and its mount is detached, so it can
refresh no size. Host B then shortens a closed file. A reply with that size would start a truncation
whose end the daemon cannot see, which can zero data of a later mapping (P1). So open() and stat()
must give ESTALE, and the other files must stay usable. With --control, A stays mounted.
"""
import os
import subprocess

from harness.access_cluster import AccessCluster
from harness.files import read_file, write_file
from harness.listener_cluster import run_test
from harness.system_calls import get_outcome
from harness.users import deny_user_namespaces, run_as_user

DAEMON_ID = 65534


def call_after_change(first, second, is_control):
    os.chdir(first)
    for name in ("resized", "unchanged"):
        write_file(name, b"ab")
    if not is_control:
        subprocess.run(["fusermount3", "-uz", first], check=True)
    os.truncate(f"{second}/resized", 1)
    outcomes = [
        get_outcome(lambda: read_file("resized")),
        get_outcome(lambda: os.stat("resized").st_size),
        get_outcome(lambda: read_file("unchanged")),
    ]
    write_file("resized", b"abc")
    return [*outcomes, read_file("resized")]


def test_calls(binary, is_control):
    with AccessCluster(binary) as cluster:
        os.chmod(cluster.start_host(has_listener=False).path, 0o777)
        cluster.use_daemon_user(DAEMON_ID)
        deny_user_namespaces()
        first, second = (cluster.start_host(has_listener=False).path for _ in range(2))
        outcomes = run_as_user(DAEMON_ID, lambda: call_after_change(first, second, is_control))
        expected = [*([b"a", 1] if is_control else ["ESTALE"] * 2), b"ab", b"abc"]
        return [] if outcomes == expected else [f"the calls give {outcomes}"]


run_test(test_calls)
