#!/usr/bin/env python3
"""A host that cannot reach one of three machines must still lock the files that it can read. An
unrelated program of that host has files of all partitions open, and does not use them. --control
closes those files before the fault.
"""
import fcntl
import os
import time

from harness.files import read_file, write_file
from harness.network_cluster import run_test
from harness.system_calls import get_errno_name
from harness.verdict import SetupError
from harness.waiting import wait_or_fail

MACHINES = ["a", "b", "c"]
FILE_COUNT = 24
IDLE_SECONDS = 8  # The host returns its reservations meanwhile.


def lock_file(path):
    with open(path, "rb") as file:
        fcntl.flock(file, fcntl.LOCK_EX)


def test_locks(network, is_control):
    url = network.start_ring(MACHINES)
    root = network.mount_pool("host", url, "--reconnect-timeout", "2s") + "/cache"
    network.mount_pool("other", url)  # Otherwise the unreachable primary would hand over.
    network.run_local_command("cache", "create", root)
    network.run_local_command("pin", root)
    paths = [f"{root}/lock{index}" for index in range(FILE_COUNT)]
    for index, path in enumerate(paths):
        write_file(path, b"x")
        write_file(f"{root}/input{index}", b"x")
        descriptor = os.open(f"{root}/input{index}", os.O_RDONLY)
        if is_control:
            os.close(descriptor)
    # A write that times out fails all later calls of its host, so one machine may not suffice.
    for machine in MACHINES:
        lock_file(paths[0])
        time.sleep(IDLE_SECONDS)
        network.partition_nodes(["host"], [machine])
        readable_paths = [path for path in paths if get_errno_name(os.stat, path) is None]
        errors = [get_errno_name(lock_file, path) for path in readable_paths]
        is_readable = all(get_errno_name(read_file, path) is None for path in readable_paths)
        network.set_blocked_pairs([])
        if readable_paths and is_readable:
            return any(errors) and f"locks of {len(errors)} readable files give {set(errors)}"
        wait_or_fail(lambda: get_errno_name(os.listdir, root) is None, 20, "a reconnection")
    raise SetupError("no file stayed readable")


run_test(test_locks)
