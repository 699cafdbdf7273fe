#!/usr/bin/env python3
"""Takes a pool from 4 to 8 machines and twice its size, and then to 6 machines.

A verified load runs at half of the capacity.
Each machine is a server process on a core of its own, so the servers limit the capacity. The
gateways and the load get the other cores, of which there should be at least 16 idle ones. Exits
with status 1 if a request fails, or if a target is missed.
"""

import argparse
import contextlib
import json
import os
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Sequence
from typing import Any

MACHINES = [f"127.0.0.{index + 1}:17600" for index in range(8)]
URL = "tcp://" + "+".join(MACHINES[:4])
FIRST_HTTP_PORT = 17700
MIN_CAPACITY_RATIO, MAX_P99_RATIO, MAX_LATENCY_MS = 1.7, 2, 1000


class Farm(contextlib.ExitStack):
    def __init__(self, options: argparse.Namespace) -> None:
        super().__init__()
        self.options = options
        self.directory = self.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm"))
        cores = sorted(os.sched_getaffinity(0))
        if len(cores) <= len(MACHINES):
            sys.exit(f"needs more than {len(MACHINES)} cores, and has {len(cores)}")
        self.server_cores, self.host_cores = cores[:len(MACHINES)], cores[len(MACHINES):]
        self.cache_urls = [f"http://127.0.0.1:{FIRST_HTTP_PORT + index}"
                           for index in range(options.gateways)]

    def run_command(self, *arguments: str) -> None:
        subprocess.run([self.options.poolfs, *arguments], stdout=subprocess.DEVNULL, check=True)

    def fetch_pool_size(self) -> int:
        output = subprocess.check_output([self.options.poolfs, "status", URL, "--json"])
        return int(json.loads(output)["pool_size"])

    def start_process(self, cores: Sequence[int], *arguments: str) -> "subprocess.Popen[str]":
        process = subprocess.Popen(
            ["taskset", "-c", ",".join(map(str, cores)), self.options.poolfs, *arguments],
            stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
        self.enter_context(process)
        self.callback(process.terminate)
        return process

    def start_server(self, index: int) -> None:
        server = self.start_process(
            [self.server_cores[index]], "serve", f"{self.directory}/pool{index}", "--threads=1",
            "--machines=" + ",".join(MACHINES[:4]), f"--this-machine={MACHINES[index]}",
            f"--size={self.options.size}", "--temporary")
        assert server.stdout and server.stdout.readline(), f"server {index} has not started"

    def start_pool(self) -> None:
        for index in range(4):
            self.start_server(index)
        self.run_command("status", URL, "--wait-redundant", "--timeout=2m")
        for index in range(4, len(MACHINES)):
            self.start_server(index)
        self.run_command("cache", "create", "--pool", URL, "bench", "--independent",
                         "--max-size=50%")
        for cache_url in self.cache_urls:
            self.start_process(self.host_cores, "gateway", URL, "--http-listen",
                               cache_url.removeprefix("http://"))
            wait_for_gateway(cache_url)

    def start_load(self, seconds: float, *arguments: str) -> "subprocess.Popen[str]":
        return self.start_process(
            self.host_cores, "bench", *self.cache_urls, f"--duration={seconds:.0f}s", "--json",
            f"--sizes={self.options.sizes}", "--external-eviction", "--keep", "--clients=16",
            "--hot-directories=1", *arguments)

    def measure_capacity(self, machine_count: int) -> float:
        total = read_total(self.start_load(self.options.seconds))
        print(f"{machine_count} machines: {total['operations_per_second']:.0f} operations/s")
        return float(total["operations_per_second"])

    def measure_latency(self, label: str, rate: float, *command: str) -> tuple[float, float]:
        """Runs `command` under load. Returns the worst p99 and the maximum, in ms."""
        load = self.start_load(self.options.change_seconds, f"--rate={rate:.0f}")
        if command:
            time.sleep(1)
            start_time = time.monotonic()
            self.run_command(*command)
            label += f", which took {time.monotonic() - start_time:.1f} s"
            if load.poll() is not None:
                sys.exit(f"{label}: the load has ended earlier; raise --change-seconds")
        operations = read_total(load)["operations"].values()
        p99, maximum = (max(operation[key] for operation in operations) / 1000
                        for key in ("p99_us", "max_us"))
        print(f"{label}: p99 {p99:.1f} ms, maximum {maximum:.0f} ms")
        return p99, maximum


def wait_for_gateway(cache_url: str) -> None:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    for _ in range(300):
        with contextlib.suppress(OSError), opener.open(cache_url + "/readyz"):
            return
        time.sleep(0.1)
    sys.exit(f"{cache_url} is not ready after 30 s")


def read_total(load: "subprocess.Popen[str]") -> Any:
    report = json.loads(load.communicate()[0])
    if not report["passed"] or report["total"]["dropped_operations"] != 0:
        sys.exit(f"the load has failed: {json.dumps(report['total'])}")
    return report["total"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("poolfs")
    parser.add_argument("--size", default="2G", help="of the pool")
    parser.add_argument("--sizes", default="small", help="of the objects, as for `poolfs bench`")
    parser.add_argument("--gateways", type=int, default=4)
    parser.add_argument("--seconds", type=float, default=5, help="of each capacity run")
    parser.add_argument("--change-seconds", type=float, default=20, help="of each latency run")
    with Farm(parser.parse_args()) as farm:
        farm.start_pool()
        read_total(farm.start_load(farm.options.seconds))  # Fills the tree, and opens the sockets.
        capacity = farm.measure_capacity(4)
        rate = capacity / 2
        usual_p99, _ = farm.measure_latency("no change", rate)
        latencies = [farm.measure_latency("4 to 8", rate, "machine", "add", URL, *MACHINES[4:])]
        latencies.append(farm.measure_latency(
            "twice the size", rate, "grow", URL, f"--size={2 * farm.fetch_pool_size()}"))
        capacity_ratio = farm.measure_capacity(8) / capacity
        latencies.append(
            farm.measure_latency("8 to 6", rate, "machine", "remove", URL, *MACHINES[:2]))
        farm.measure_capacity(6)
    p99, maximum = (max(latency[index] for latency in latencies) for index in (0, 1))
    print(f"capacity ratio {capacity_ratio:.2f} (target: {MIN_CAPACITY_RATIO}), "
          f"p99 ratio {p99 / usual_p99:.2f} (limit: {MAX_P99_RATIO}), "
          f"maximum {maximum:.0f} ms (limit: {MAX_LATENCY_MS})")
    sys.exit(capacity_ratio < MIN_CAPACITY_RATIO or p99 > MAX_P99_RATIO * usual_p99
             or maximum > MAX_LATENCY_MS)


if __name__ == "__main__":
    main()
