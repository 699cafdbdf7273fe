#!/usr/bin/env python3
"""The daemons are not root. Host A has a directory open, without a lock. Host B moves it to another
parent, and A looks up the new path while it renames unrelated files. B must get the flock. With
--control, no unrelated file is renamed.
"""
import fcntl
import os
import threading

from harness.access_cluster import AccessCluster
from harness.files import write_file
from harness.listener_cluster import run_test
from harness.system_calls import get_outcome
from harness.users import run_as_user
from harness.waiting import wait_until

DAEMON_ID, ROUND_COUNT = 65534, 10


def rename_repeatedly(root):
    while True:
        os.rename(f"{root}/temporary/file", f"{root}/output/file")
        os.rename(f"{root}/output/file", f"{root}/temporary/file")


def try_lock(descriptor):
    return get_outcome(lambda: fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)) is None


def move_and_lock(first, second, is_control):
    for name in ("queued", "running", "temporary", "output"):
        os.mkdir(f"{first}/{name}")
    write_file(f"{first}/temporary/file", b"content")
    if not is_control:
        threading.Thread(target=rename_repeatedly, args=(first,), daemon=True).start()
    for index in range(ROUND_COUNT):
        os.mkdir(f"{first}/queued/{index}")
        os.open(f"{first}/queued/{index}", os.O_RDONLY)
        os.rename(f"{second}/queued/{index}", f"{second}/running/{index}")
        get_outcome(lambda: os.stat(f"{first}/running/{index}"))
        contender = os.open(f"{second}/running/{index}", os.O_RDONLY)
        if not wait_until(lambda: try_lock(contender), 30):
            return f"round {index}: no flock of a free directory within 30 s"


def test_handover(binary, is_control):
    with AccessCluster(binary) as cluster:
        os.chmod(cluster.start_host(has_listener=False).path, 0o777)
        cluster.use_daemon_user(DAEMON_ID)
        first, second = (cluster.start_host(has_listener=False).path for _ in range(2))
        failure = run_as_user(
            DAEMON_ID, lambda: move_and_lock(first, second, is_control), timeout=100
        )
        return [failure] if failure else []


run_test(test_handover)
