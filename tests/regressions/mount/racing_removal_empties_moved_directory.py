#!/usr/bin/env python3
"""One host repeats rmdir("current") or rename("staging", "current"), which fail with ENOTEMPTY.
Another host renames `current` to `archive`, and for rmdir() creates an empty `current`. The call
must then succeed, and a descriptor of the renamed directory must still list its file (P2). With
--control, the call follows the other host's changes.
"""
import os
import time

from harness.files import write_file
from harness.mount_cluster import run_test
from harness.system_calls import get_errno_name

DURATION, MAX_ROUND_COUNT = 8, 2000
CALLS = {
    "rmdir": lambda parent: os.rmdir(f"{parent}/current"),
    "rename": lambda parent: os.rename(f"{parent}/staging", f"{parent}/current"),
}


def check_call(cluster, first, second, call_name, is_control):
    (start_reader, start_writer), (end_reader, end_writer) = os.pipe(), os.pipe()

    def rotate_directories():
        for index in range(MAX_ROUND_COUNT):
            os.read(start_reader, 1)
            parent = f"{second}/{call_name}{index}"
            os.rename(f"{parent}/current", f"{parent}/archive")
            if call_name == "rmdir":
                os.mkdir(f"{parent}/current")
            os.write(end_writer, b"x")

    cluster.start_child(rotate_directories)
    expected_errors = ["ENOTEMPTY", "ENOENT"] if call_name == "rmdir" else ["ENOTEMPTY"]
    deadline = time.monotonic() + DURATION
    for index in range(MAX_ROUND_COUNT):
        parent = f"{first}/{call_name}{index}"
        os.makedirs(f"{parent}/staging")
        os.mkdir(f"{parent}/current")
        write_file(f"{parent}/current/result", b"")
        descriptor = os.open(f"{parent}/current", os.O_RDONLY)
        os.write(start_writer, b"x")
        if is_control:
            os.read(end_reader, 1)
        while error := get_errno_name(CALLS[call_name], parent):
            if error not in expected_errors:
                return f"{call_name} gave {error} in round {index}"
        if not is_control:
            os.read(end_reader, 1)
        if (names := os.listdir(descriptor)) != ["result"]:
            return f"after {call_name} in round {index}, the descriptor lists {names}"
        os.close(descriptor)
        if time.monotonic() > deadline:
            break
    return None


def test_removals(cluster, is_control):
    first, second = cluster.start_hosts(2)
    failures = [check_call(cluster, first, second, name, is_control) for name in CALLS]
    return "; ".join(filter(None, failures))


run_test(test_removals)
