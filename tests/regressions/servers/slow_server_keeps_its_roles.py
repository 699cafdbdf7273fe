#!/usr/bin/env python3
"""A replicated server that is stopped for 200 ms of every 300 keeps its roles, and delays every
host without end.

It must be excluded from both of its members, `status` and the host's metrics must name it, and it
must return once it is fast again. --control leaves the stalls out.
"""
import json
import re
import signal
import threading
import time
import urllib.request

from harness.files import try_read_file, write_file
from harness.network import find_port_pair
from harness.ring_cluster import run_test
from harness.waiting import wait_until

STOP_SECONDS, RUN_SECONDS = 0.2, 0.1
EXCLUSION_TIMEOUT_SECONDS = 40


def stall_process(process, stop_event):
    while not stop_event.is_set():
        process.send_signal(signal.SIGSTOP)
        time.sleep(STOP_SECONDS)
        process.send_signal(signal.SIGCONT)
        time.sleep(RUN_SECONDS)


def list_excluded_addresses(ring):
    output = ring.run_command("status", ring.url, "--json").stdout
    return sorted(
        replica["address"]
        for member in json.loads(output or "{}").get("members", [])
        for replica in member["replicas"]
        if replica.get("is_excluded")
    )


def fetch_round_trip_seconds(metrics_address, server_address):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://{metrics_address}/metrics", timeout=20) as response:
        pattern = rf'server_round_trip_seconds{{address="{server_address}",.*}} (\S+)'
        match = re.search(pattern, response.read().decode())
    return float(match[1]) if match else 0


def test(ring, is_control):
    metrics_address = f"127.0.0.1:{find_port_pair()}"
    path = ring.mount_pool("--metrics-listen", metrics_address)
    host, port = ring.machines[0].split(":")
    expected_addresses = [] if is_control else [f"{host}:{port}", f"{host}:{int(port) + 1}"]
    contents = {}

    def write_and_check_exclusion():
        name = f"{path}/{len(contents)}"
        contents[name] = name.encode() * 20_000
        write_file(name, contents[name])
        return list_excluded_addresses(ring) == expected_addresses

    stop_event = threading.Event()
    staller = threading.Thread(target=stall_process, args=(ring.servers[0], stop_event))
    if not is_control:
        staller.start()
    try:
        if not wait_until(write_and_check_exclusion, EXCLUSION_TIMEOUT_SECONDS):
            return f"the excluded replicas are {list_excluded_addresses(ring)}"
        output = ring.run_command("status", ring.url).stdout
        for address in expected_addresses:
            if f"warning: server {address} is slow, and is excluded" not in output:
                return f"status does not name {address}"
            if not wait_until(
                lambda: fetch_round_trip_seconds(metrics_address, address) > STOP_SECONDS / 20, 20
            ):
                return f"the host's round-trip time to {address} does not show the stalls"
    finally:
        stop_event.set()
    if not ring.wait_for_redundancy(50):
        return "the server does not return: " + ring.read_log("server1")
    ring.stop_server(1)
    if any(try_read_file(name) != content for name, content in contents.items()):
        return "the server has returned without the files"
    return None


run_test(test)
