#!/usr/bin/env python3
"""24 clients look up an object of 60 MiB in ac/ at once. The gateway's peak memory must not grow
with their number."""
import concurrent.futures
import time

from harness.files import KIB, MIB
from harness.listener_cluster import ListenerCluster, run_test
from harness.verdict import SetupError
from cache_steps import start_gateway

CLIENT_COUNT = 24
MAX_GROWTH = 400 * MIB


def read_anonymous_size(process):
    with open(f"/proc/{process.pid}/status") as status:
        return next(int(line.split()[1]) * KIB for line in status if line.startswith("RssAnon"))


def run_scenario(binary, _):
    with ListenerCluster(binary, "256M", is_remote=True) as cluster:
        cluster.run_command("cache", "create", "--pool", cluster.pool, "/cache")
        gateway = start_gateway(cluster)
        path = f"/cache/ac/{'1' * 64}"
        if gateway.send_request("PUT", path, b"\xff" * (60 * MIB))[0] != 201:
            raise SetupError("the PUT fails")
        peak_size = initial_size = read_anonymous_size(gateway.process)
        with concurrent.futures.ThreadPoolExecutor(CLIENT_COUNT) as executor:
            futures = [
                executor.submit(gateway.send_request, "HEAD", path, timeout=100)
                for _ in range(CLIENT_COUNT)
            ]
            while not all(future.done() for future in futures):
                peak_size = max(peak_size, read_anonymous_size(gateway.process))
                time.sleep(0.005)
        if any(future.result()[0] != 200 for future in futures):
            raise SetupError("a HEAD fails")
        growth = peak_size - initial_size
        print(f"RssAnon has grown by {growth // MIB} MiB")
        return [f"the lookups take {growth // MIB} MiB"] if growth > MAX_GROWTH else []


run_test(run_scenario)
