#!/usr/bin/env python3
"""The second host moves `staging` in from another directory, with no call running on the first
host. That one then repeats rename("staging", "current"), which fails with ENOTEMPTY until the
second host has renamed `current`. A descriptor of the renamed directory must still list its entry
(P2). With --control, `staging` is created in its final parent.
"""
import os
import time

from harness.mount_cluster import run_test
from harness.system_calls import get_errno_name

DURATION, MAX_ROUND_COUNT = 8, 2000


def test_rename(cluster, is_control):
    first, second = cluster.start_hosts(2)
    reader, writer = os.pipe()

    def move_directories():
        for index in range(MAX_ROUND_COUNT):
            os.read(reader, 1)
            os.rename(f"{second}/{index}/current", f"{second}/{index}/archive")

    cluster.start_child(move_directories)
    deadline = time.monotonic() + DURATION
    for index in range(MAX_ROUND_COUNT):
        parent = f"{first}/{index}"
        os.makedirs(f"{parent}/current/result")
        os.mkdir(f"{parent}/staging" if is_control else f"{first}/staging")
        if not is_control:
            os.rename(f"{second}/staging", f"{second}/{index}/staging")
        descriptor = os.open(f"{parent}/current", os.O_RDONLY)
        os.write(writer, b"x")
        while error := get_errno_name(os.rename, f"{parent}/staging", f"{parent}/current"):
            if error != "ENOTEMPTY":
                return f"rename gave {error} in round {index}"
        names = os.listdir(descriptor)
        os.close(descriptor)
        if names != ["result"]:
            return f"in round {index}, the descriptor lists {names}"
        if time.monotonic() > deadline:
            break
    return None


run_test(test_rename)
