#!/usr/bin/env python3
"""Prints a JSON line twice a second with this machine's CPU time, traffic and server metrics."""

import argparse
import contextlib
import json
import os
import socket
import time
import urllib.request
from collections import Counter
from pathlib import Path

CPU_STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")


def read_metrics(port: int) -> dict[str, float]:
    """Returns the sum of each Prometheus metric over its labels, without histogram buckets."""
    totals: dict[str, float] = {}
    with urllib.request.urlopen(f"http://127.0.0.1:{port}/metrics", timeout=30) as response:
        for line in response.read().decode().splitlines():
            if line.startswith("poolfs_") and "_bucket{" not in line:
                name = line.replace("{", " ").split()[0]
                totals[name] = totals.get(name, 0) + float(line.split()[-1])
    return totals


def read_process_times() -> dict[tuple[str, str], float]:
    """Returns the CPU seconds by program and process ID. poolfs counts as its subcommand."""
    times = {}
    for directory in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError, IndexError):
            head, tail = (directory / "stat").read_text().rsplit(")", 1)
            # A kernel worker's name changes after the slash.
            program = head.split("(", 1)[1].split("/")[0]
            if program == "poolfs":
                program = (directory / "cmdline").read_text().split("\0")[1]
            times[program, directory.name] = sum(map(int, tail.split()[11:13])) / TICKS_PER_SECOND
    return times


def measure_round_trip(address: str) -> float:
    """The peer's kernel answers, so the result has the network's queues and not the server's."""
    host, port = address.rsplit(":", 1)
    start_time = time.monotonic()
    with contextlib.suppress(OSError):
        socket.create_connection((host, int(port)), timeout=2).close()
    return time.monotonic() - start_time


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=float, required=True)
    parser.add_argument("--metrics-port", type=int, help="of a memory server on this machine")
    parser.add_argument("--probe", nargs="*", default=[], metavar="HOST:PORT",
                        help="closed ports of the servers, of which each sample measures one")
    options = parser.parse_args()
    previous_times = read_process_times()
    deadline = time.monotonic() + options.seconds
    sample_count = 0
    while time.monotonic() < deadline:
        time.sleep(0.5)
        times = read_process_times()
        program_times: Counter[str] = Counter()
        for key, seconds in times.items():
            program_times.update({key[0]: seconds - previous_times.get(key, 0)})
        previous_times = times
        ticks = map(int, Path("/proc/stat").read_text().split()[1:9])
        interfaces = [line.split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
        sample: dict[str, object] = {
            "time": time.time(),
            "cpu": dict(zip(CPU_STATES, ticks)),
            "programs": {name: round(value, 3) for name, value in program_times.items() if value},
            "sent_bytes": max(int(fields[9]) for fields in interfaces if fields[0] != "lo:"),
        }
        if options.metrics_port:
            with contextlib.suppress(OSError):
                sample["metrics"] = read_metrics(options.metrics_port)
        if options.probe:
            address = options.probe[sample_count % len(options.probe)]
            sample["round_trip"] = [address, measure_round_trip(address)]
        sample_count += 1
        print(json.dumps(sample), flush=True)


if __name__ == "__main__":
    main()
