#!/usr/bin/env python3
"""Runs one phase of the main job on one host machine, and prints its times as JSON.

`join` starts the machine's gateways, and leaves them running. `load` runs `poolfs bench` against
them, or against `--url`. Further options go to `poolfs gateway` or `poolfs bench`.
"""

import argparse
import contextlib
import json
import subprocess
import sys
import time
import urllib.request
from collections import Counter

from sample_machine import read_metrics

FIRST_HTTP_PORT, FIRST_METRICS_PORT = 9000, 10000
JOIN_TIMEOUT_SECONDS = 400


def is_ready(port: int) -> bool:
    with contextlib.suppress(OSError):
        urllib.request.urlopen(f"http://127.0.0.1:{port}/readyz", timeout=5).close()
        return True
    return False


def join_hosts(options: argparse.Namespace, arguments: list[str]) -> dict[str, object]:
    time.sleep(max(0, options.start_at - time.time()))
    gateways = {
        index: subprocess.Popen(
            [options.poolfs, "gateway", *arguments,
             f"--http-listen=127.0.0.1:{FIRST_HTTP_PORT + index}",
             f"--metrics-listen=127.0.0.1:{FIRST_METRICS_PORT + index}"], stdout=sys.stderr)
        for index in range(options.hosts)}
    while gateways:
        for index, gateway in list(gateways.items()):
            if gateway.poll() is not None or time.time() > options.start_at + JOIN_TIMEOUT_SECONDS:
                sys.exit(f"gateway {index} has not joined; its exit status is {gateway.poll()}")
            if is_ready(FIRST_HTTP_PORT + index):
                del gateways[index]
        time.sleep(0.1)
    return {"end_time": time.time()}


def sum_metrics(host_count: int) -> Counter[str]:
    totals: Counter[str] = Counter()
    for index in range(host_count):
        totals.update(read_metrics(FIRST_METRICS_PORT + index))
    return totals


def run_load(options: argparse.Namespace, arguments: list[str]) -> dict[str, object]:
    urls = [options.url or f"http://127.0.0.1:{FIRST_HTTP_PORT + index}/cache"
            for index in range(options.hosts)]
    gateway_count = 0 if options.url else options.hosts
    with subprocess.Popen([options.poolfs, "bench", *urls, f"--start-at={options.start_at}",
                           *arguments], stdout=sys.stderr) as bench:
        time.sleep(max(0, options.start_at - 2 - time.time()))
        initial_metrics = sum_metrics(gateway_count)
    end_time = time.time()
    metrics = sum_metrics(gateway_count)
    metrics.subtract(initial_metrics)
    return {"end_time": end_time, "exit_status": bench.returncode, "metrics": metrics}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("phase", choices=["join", "load"])
    parser.add_argument("--poolfs", required=True)
    parser.add_argument("--hosts", type=int, required=True, help="on this machine")
    parser.add_argument("--start-at", type=int, required=True, help="as `date +%%s` prints it")
    parser.add_argument("--url", help="another HTTP cache, in the syntax of `poolfs bench`")
    options, arguments = parser.parse_known_args()
    result = (join_hosts if options.phase == "join" else run_load)(options, arguments)
    print(json.dumps({"start_time": options.start_at, **result}))


if __name__ == "__main__":
    main()
