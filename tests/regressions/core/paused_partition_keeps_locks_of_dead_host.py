#!/usr/bin/env python3
"""The locks of a killed host must end after its lease in every partition whose server runs. The
pool has one copy, and the server of one other partition is paused. --control pauses no server.
"""
import fcntl
import os
import re
import signal
import time

from harness.files import read_file, write_file
from harness.network_cluster import run_test
from harness.system_calls import get_errno_name
from harness.verdict import SetupError
from harness.waiting import wait_or_fail, wait_until

SERVERS = ["a", "b", "c", "d"]
FILE_COUNT = MAX_HOST_COUNT = 16
IDLE_SECONDS = 8  # The hosts return their reservations meanwhile.
LEASE_SECONDS, TIMEOUT_SECONDS = 3, 25


def try_lock(path):
    with open(path, "rb") as file:
        return get_errno_name(fcntl.flock, file, fcntl.LOCK_EX | fcntl.LOCK_NB)


def get_home_server(network, node):
    match = wait_or_fail(lambda: re.search(r"as host (\d+)", network.read_log(node)), 20, "a join")
    return SERVERS[int(match[1]) * len(SERVERS) // MAX_HOST_COUNT]


def test_locks(network, is_control):
    options = ("--max-hosts", str(MAX_HOST_COUNT), "--lease", f"{LEASE_SECONDS}s")
    network.make_partitions(SERVERS, "--size", "256M", *options)
    for node in SERVERS:
        network.start_single_server(node)
    url = "tcp://" + ",".join(map(network.get_endpoint, SERVERS))
    wait_or_fail(lambda: network.run_command("first", "status", url).returncode == 0, 20, "servers")
    first = network.mount_pool("first", url) + "/cache"
    second = network.mount_pool("second", url, "--reconnect-timeout", "2s") + "/cache"
    network.run_local_command("cache", "create", second)
    network.run_local_command("pin", second)
    for index in range(FILE_COUNT):
        write_file(f"{second}/lock{index}", b"x")
        fcntl.flock(os.open(f"{first}/lock{index}", os.O_RDONLY), fcntl.LOCK_EX)
    time.sleep(IDLE_SECONDS)
    homes = {get_home_server(network, node) for node in ("first", "second")}
    if not is_control:
        network.servers[max(set(SERVERS) - homes)].send_signal(signal.SIGSTOP)
    network.daemons["first"].kill()
    time.sleep(2 * LEASE_SECONDS)
    paths = [f"{second}/lock{index}" for index in range(FILE_COUNT)]
    paths = [path for path in paths if get_errno_name(read_file, path) is None]
    if not paths:
        raise SetupError("no lock file is readable")
    wait_until(lambda: not any(map(try_lock, paths)), TIMEOUT_SECONDS, 1)
    errors = [error for error in map(try_lock, paths) if error]
    if errors:
        return f"{len(errors)} of {len(paths)} readable files refuse a lock: {set(errors)}"
    return None


run_test(test_locks)
