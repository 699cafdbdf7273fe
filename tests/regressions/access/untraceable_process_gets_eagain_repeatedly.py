#!/usr/bin/env python3
"""After EAGAIN for an outdated size, the repeated call must succeed.

The daemons of two mounts are not root, and may not trace the caller. The caller appends to a file
through one mount, and then writes or truncates at the previous size through the other. It repeats
each call up to five times, 10 ms apart. With --control the daemons are root.
"""
import os
import time

from harness.access_cluster import AccessCluster
from harness.listener_cluster import run_test
from harness.system_calls import get_outcome
from harness.users import run_as_user
from harness.verdict import SetupError

DAEMON_UID, JOB_UID = 1000, 2000
ROUND_COUNT = 30
MAX_ATTEMPT_COUNT = 5
CALLS = {
    "ftruncate": os.ftruncate,
    "pwrite of 2 MiB": lambda descriptor, size: os.pwrite(descriptor, bytes(2 << 20), size),
}


def has_repeated_failure(paths, call):
    first, second = (os.open(path, os.O_RDWR | os.O_CREAT, 0o644) for path in paths)
    try:
        old_size = os.write(first, bytes(5000))
        os.fstat(second)
        os.pwrite(second, bytes(3000), old_size)
        for _ in range(MAX_ATTEMPT_COUNT):
            if get_outcome(lambda: call(first, old_size)) != "EAGAIN":
                return False
            time.sleep(0.01)
        return True
    finally:
        os.close(first)
        os.close(second)
        os.unlink(paths[0])


def count_failures(directories):
    return {
        name: sum(
            has_repeated_failure([f"{path}/{name}{index}" for path in directories], call)
            for index in range(ROUND_COUNT)
        )
        for name, call in CALLS.items()
    }


def test_repetition(binary, is_control):
    with AccessCluster(binary, is_remote=True) as cluster:
        if not is_control:
            cluster.use_daemon_user(DAEMON_UID)
        capability = None if is_control else "dac_read_search"
        paths = [cluster.start_host("--allow-other", capability=capability).path for _ in range(2)]
        os.chmod(paths[0], 0o777)
        counts = run_as_user(JOB_UID, lambda: count_failures(paths), timeout=80)
    if not isinstance(counts, dict):
        raise SetupError(f"the calls end with {counts}")
    return [
        f"{name} gives EAGAIN {MAX_ATTEMPT_COUNT} times in {count} of {ROUND_COUNT} rounds"
        for name, count in counts.items()
        if count > 0
    ]


run_test(test_repetition)
