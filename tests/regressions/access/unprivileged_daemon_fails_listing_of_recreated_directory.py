#!/usr/bin/env python3
"""The daemon of a remote pool is not root. Its own host or another one replaces a directory, while
a program lists it by its path. Each listing must succeed, or give ENOENT if rmdir() has removed the
name (P2). With --control, another directory is replaced.
"""
import collections
import os
import time

from harness.access_cluster import AccessCluster
from harness.listener_cluster import run_test
from harness.system_calls import get_outcome
from harness.users import run_as_user

DAEMON_ID, DURATION = 65534, 3


def recreate_directory(path):
    os.rmdir(path)
    os.mkdir(path)


def rename_onto_directory(path):
    os.mkdir(f"{path}.new")
    os.rename(f"{path}.new", path)


def count_outcomes(listed_path, replace_directory, replaced_path):
    deadline = time.monotonic() + DURATION
    if (pid := os.fork()) == 0:
        try:
            while time.monotonic() < deadline:
                replace_directory(replaced_path)
            os._exit(0)
        finally:
            os._exit(1)
    outcomes = collections.Counter()
    while time.monotonic() < deadline:
        outcomes[get_outcome(lambda: os.listdir(listed_path)) or "success"] += 1
    if os.waitpid(pid, 0)[1] != 0:
        outcomes["a failed replacement"] += 1
    return outcomes


def test_listings(binary, is_control):
    violations = []
    with AccessCluster(binary, is_remote=True) as cluster:
        os.chmod(cluster.start_host(has_listener=False).path, 0o777)
        cluster.use_daemon_user(DAEMON_ID)
        first, second = (cluster.start_host(has_listener=False).path for _ in range(2))
        for name in ("listed", "other"):
            run_as_user(DAEMON_ID, lambda: os.mkdir(f"{first}/{name}"))
        for function, expected_outcomes in (
            (recreate_directory, {"success", "ENOENT"}),
            (rename_onto_directory, {"success"}),
        ):
            for location, mount in (("local", first), ("remote", second)):
                path = f"{mount}/{'other' if is_control else 'listed'}"
                outcomes = run_as_user(
                    DAEMON_ID, lambda: count_outcomes(f"{first}/listed", function, path)
                )
                summary = f"beside a {location} {function.__name__}: {dict(outcomes)}"
                print(summary)
                if set(outcomes) - expected_outcomes:
                    violations.append(summary)
    return violations


run_test(test_listings)
