#!/usr/bin/env python3
"""The daemon of host A is not root and has --default-permissions. A is unmounted with
`fusermount3 -uz` while a process has its working directory there, and `log` open but not mapped.
Host B extends `log`. Expected: the process can lock `log`, and open it by its name. With --control,
A stays mounted.
"""
import fcntl
import os
import subprocess

from harness.access_cluster import AccessCluster
from harness.files import read_file, write_file
from harness.listener_cluster import run_test
from harness.system_calls import get_outcome
from harness.users import run_as_user

DAEMON_ID = 65534


def call_after_change(first, second, is_control):
    write_file(f"{second}/log", b"a")
    os.chdir(first)
    descriptor = os.open("log", os.O_RDONLY)
    if not is_control:
        subprocess.run(["fusermount3", "-uz", first], check=True)
    write_file(f"{second}/log", b"ab")
    lock_result = get_outcome(lambda: fcntl.flock(descriptor, fcntl.LOCK_EX))
    return {"flock": lock_result, "open": get_outcome(lambda: read_file("log"))}


def test_calls(binary, is_control):
    with AccessCluster(binary) as cluster:
        os.chmod(cluster.start_host(has_listener=False).path, 0o777)
        cluster.use_daemon_user(DAEMON_ID)
        first, second = (
            cluster.start_host("--default-permissions", has_listener=False).path for _ in range(2)
        )
        results = run_as_user(DAEMON_ID, lambda: call_after_change(first, second, is_control))
        return [] if results == {"flock": None, "open": b"ab"} else [f"the calls give {results}"]


run_test(test_calls)
