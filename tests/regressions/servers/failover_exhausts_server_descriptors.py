#!/usr/bin/env python3
"""One paused server makes the hosts use up the other servers' descriptors, so calls fail long
after the failover.

During the pause, a host opens a connection for each waiting request, and keeps those idle. The
servers' limit here, 50 descriptors for each host, suffices for the load without a fault.
--control leaves the pause out.
"""
import json
import os
import resource
import signal
import subprocess
import time

from harness.network import find_port_pair
from harness.ring_cluster import run_test

HOST_COUNT, CLIENTS_PER_HOST, OPERATIONS_PER_SECOND = 8, 96, 1500
DESCRIPTOR_LIMIT = 50 * HOST_COUNT
WARM_UP_SECONDS, PAUSE_SECONDS, LOAD_SECONDS = 2, 3, 8


def count_descriptors(ring):
    return max(len(os.listdir(f"/proc/{server.pid}/fd")) for server in ring.servers.values())


def test(ring, is_control):
    addresses = [f"127.0.0.1:{find_port_pair()}" for _ in range(HOST_COUNT)]
    paths = [
        ring.mount_pool("--http-listen", address, "--content-cache", "32M") for address in addresses
    ]
    ring.run_command(
        "cache", "create", "--independent", f"{paths[0]}/cache", "--max-size", "100%"
    ).check_returncode()
    for server in ring.servers.values():
        resource.prlimit(server.pid, resource.RLIMIT_NOFILE, (DESCRIPTOR_LIMIT, DESCRIPTOR_LIMIT))
    command = [ring.binary, "bench", *(f"http://{address}/cache" for address in addresses)]
    command += ["--json", "--keep", "--external-eviction", "--sizes", "20k"]
    command += ["--rate", str(OPERATIONS_PER_SECOND), "--clients", str(CLIENTS_PER_HOST)]
    command += ["--duration", f"{LOAD_SECONDS}s", "--stall-timeout", "30s"]
    load = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    time.sleep(WARM_UP_SECONDS)
    assert load.poll() is None, "the load has ended before the pause"
    if not is_control:
        ring.servers[0].send_signal(signal.SIGSTOP)
        time.sleep(PAUSE_SECONDS)
        ring.servers[0].send_signal(signal.SIGCONT)
    descriptor_count = count_descriptors(ring)
    total = json.loads(load.communicate()[0])["total"]
    descriptor_count = max(descriptor_count, count_descriptors(ring))
    print(f"a server had {descriptor_count} of {DESCRIPTOR_LIMIT} descriptors")
    if total["errors"] + total["wrong_answers"] > 0:
        return f"operations failed, and the first error is {total['first_error']!r}"
    if descriptor_count >= DESCRIPTOR_LIMIT - 1:
        return "a server has reached its limit of descriptors"
    return None


run_test(test)
