#!/usr/bin/env python3
"""While one server of a pool with one copy is paused, a host must still change the files of the
other partitions. No call changes a file of the paused partition. The pause begins shortly after
the host's last write, before it has returned its reservations. With --control it begins later.
"""
import os
import re
import signal
import time

from harness.files import write_file
from harness.network_cluster import run_test
from harness.system_calls import get_errno_name
from harness.waiting import wait_or_fail

SERVERS = ["a", "b", "c", "d"]
FILE_COUNT = MAX_HOST_COUNT = 16


def test_changes(network, is_control):
    network.make_partitions(SERVERS, "--size", "512M", "--max-hosts", str(MAX_HOST_COUNT))
    for node in SERVERS:
        network.start_single_server(node)
    url = "tcp://" + ",".join(map(network.get_endpoint, SERVERS))
    wait_or_fail(lambda: network.run_command("host", "status", url).returncode == 0, 20, "servers")
    root = network.mount_pool("host", url, "--reconnect-timeout", "2s") + "/cache"
    network.run_local_command("cache", "create", root)
    network.run_local_command("pin", root)
    match = wait_or_fail(lambda: re.search(r"as host (\d+)", network.read_log("host")), 20, "a log")
    home_index = int(match[1]) * len(SERVERS) // MAX_HOST_COUNT
    server = network.servers[SERVERS[home_index - 1]]
    paths = [f"{root}/file{index}" for index in range(FILE_COUNT)]
    for idle_seconds in (10,) if is_control else (2, 1, 0):
        for path in paths:
            write_file(path, b"content")
        time.sleep(idle_seconds)
        server.send_signal(signal.SIGSTOP)
        time.sleep(8)
        readable_paths = [path for path in paths if get_errno_name(os.stat, path) is None]
        errors = [get_errno_name(os.chmod, path, 0o600) for path in readable_paths]
        server.send_signal(signal.SIGCONT)
        if not readable_paths:
            return f"after {idle_seconds} s without a call, no file of any partition is readable"
        if any(errors):
            return f"chmod of {len(errors)} files in running partitions gives {set(errors)}"
        wait_or_fail(lambda: get_errno_name(os.listdir, root) is None, 20, "a reconnection")
    return None


run_test(test_changes)
