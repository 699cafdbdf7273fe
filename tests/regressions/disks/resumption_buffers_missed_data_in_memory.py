#!/usr/bin/env python3
"""One machine of a durable ring is stopped while the pool receives data. The other two then
restart, as after a power loss, and all three start. Each replica of the first machine buffers up to
256 MiB of its catch-up, and the server keeps much of that memory afterwards.

A durable server needs memory only for metadata, buffers of a fixed size, and its logs (DUR7).
--control does not restart the other two machines.
"""
import os
import shutil
import signal
import tempfile
import time

from harness.files import read_file, write_file
from harness.network_cluster import run_test
from harness.verdict import SetupError

MACHINES = ["a", "b", "c"]
OPTIONS = ("--partitions=6", "--max-entries", "20000")
POOL_SIZE = "900M"
FILE_COUNT, FILE_SIZE = 84, 8 << 20
# Four logs of 32 MiB can each have their size in unwritten data, and as much in buffers.
MAX_INCREASE_MIB = 256


def get_anonymous_mib(process):
    lines = read_file(f"/proc/{process.pid}/status").decode().splitlines()
    return sum(int(line.split()[1]) >> 10 for line in lines if line.startswith("RssAnon"))


def measure_catch_up(network, is_control):
    url = network.start_ring(MACHINES, *OPTIONS, size=POOL_SIZE)
    mount_point = network.mount_pool("host", url)
    initial_mib = get_anonymous_mib(network.servers["a"])
    network.stop_server("a")
    content = os.urandom(FILE_SIZE)
    for index in range(FILE_COUNT):
        write_file(f"{mount_point}/{index:02x}", content)
    restarted_machines = [] if is_control else ["b", "c"]
    for machine in restarted_machines:
        network.stop_server(machine, signal.SIGKILL)
    for machine in ["a", *restarted_machines]:
        network.start_ring_server(machine, MACHINES, *OPTIONS, size=POOL_SIZE)
    peak_mib, deadline = 0, time.monotonic() + 50
    while True:
        for _ in range(10):
            peak_mib = max(peak_mib, get_anonymous_mib(network.servers["a"]))
            time.sleep(0.02)
        members = network.get_members(url)
        if members and all(member["is_redundant"] for member in members):
            break
        if time.monotonic() > deadline:
            raise SetupError("the pool is not redundant: " + network.read_log("a"))
    time.sleep(3)
    summary = (
        f"the server's anonymous memory rose from {initial_mib} to {peak_mib} MiB, and is "
        f"{get_anonymous_mib(network.servers['a'])} MiB 3 s after the catch-up"
    )
    print(summary)
    return summary if peak_mib > initial_mib + MAX_INCREASE_MIB else None


def test(network, is_control):
    directory = tempfile.mkdtemp(prefix="resumption-", dir="/var/tmp")
    network.get_pool_path = lambda machine: f"{directory}/{machine}"
    try:
        return measure_catch_up(network, is_control)
    finally:
        shutil.rmtree(directory)


run_test(test, 95)
