#!/usr/bin/env python3
"""Prints where the time of one phase went.

Each DIRECTORY has one machine's samples.json, from sample_machine.py. A host machine also has
PHASE.json, from run_phase.py.
"""

import argparse
import json
import statistics
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any

Sample = dict[str, Any]


def load_samples(directory: Path, start_time: float, end_time: float) -> list[Sample]:
    lines = (directory / "samples.json").read_text().splitlines()
    samples = [json.loads(line) for line in lines if line.endswith("}")]
    return [sample for sample in samples if start_time <= sample["time"] <= end_time]


def format_shares(counts: Counter[str], total: float) -> str:
    return ", ".join(f"{name} {count / total:.0%}" for name, count in counts.most_common()
                     if count >= 0.005 * total)


def describe_machines(machines: list[list[Sample]]) -> str:
    states: Counter[str] = Counter()
    programs: Counter[str] = Counter()
    metrics: Counter[str] = Counter()
    sent_bytes = seconds = 0.0
    for first, *others in machines:
        last = others[-1]
        states.update({name: (ticks - first["cpu"][name]) / 100
                       for name, ticks in last["cpu"].items()})
        for sample in others:
            programs.update(sample["programs"])
        metrics.update(last.get("metrics", {}))
        metrics.subtract(first.get("metrics", {}))
        sent_bytes += last["sent_bytes"] - first["sent_bytes"]
        seconds += last["time"] - first["time"]
    core_seconds = sum(states.values())
    text = (f"{format_shares(states, core_seconds)} | {format_shares(programs, core_seconds)} | "
            f"sends {sent_bytes / seconds / 1e6:.0f} MB/s")
    if batch_count := metrics["poolfs_server_batches_total"]:
        batch_seconds = metrics["poolfs_server_request_duration_seconds_sum"] / batch_count
        text += f" | {batch_count / seconds:.0f} batches/s of {batch_seconds * 1e6:.0f} us"
    return text


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("phase")
    parser.add_argument("directories", metavar="DIRECTORY", type=Path, nargs="+")
    options = parser.parse_args()
    results = {directory: json.loads(path.read_text()) for directory in options.directories
               if (path := directory / f"{options.phase}.json").exists()}
    hosts = sorted(results, key=lambda directory: float(results[directory]["end_time"]))
    start_time = results[hosts[0]]["start_time"]
    end_times = [results[host]["end_time"] for host in hosts]
    tail_index = (len(hosts) * 9 + 9) // 10
    for label, count in [("first", 1), ("half", (len(hosts) + 1) // 2), ("90%", tail_index),
                         ("last", len(hosts))]:
        print(f"{label}: {end_times[count - 1] - start_time:.1f} s")
    samples = {directory: load_samples(directory, start_time, end_times[tail_index - 1])
               for directory in options.directories}
    print("hosts:", describe_machines([samples[host] for host in hosts]))
    for label, group in [("first", hosts[:len(hosts) - tail_index]), ("last", hosts[tail_index:])]:
        for host in group:
            print(f"{label}, {host.name}:", describe_machines([samples[host]]))
    for directory in sorted(samples.keys() - results.keys()):
        print(f"server {directory.name}:", describe_machines([samples[directory]]))
    round_trips = defaultdict(list)
    metrics: Counter[str] = Counter()
    for host in hosts:
        metrics.update(results[host].get("metrics", {}))
        for address, seconds in (s["round_trip"] for s in samples[host] if "round_trip" in s):
            round_trips[address].append(seconds)
    for address, values in sorted(round_trips.items()):
        print(f"round trip to {address}: median {statistics.median(values) * 1e3:.1f} ms")
    if request_count := metrics["poolfs_http_request_duration_seconds_count"]:
        seconds = metrics["poolfs_http_request_duration_seconds_sum"]
        print(f"{request_count:.0f} requests, each {seconds / request_count * 1e3:.1f} ms and "
              f"{metrics['poolfs_mount_batches_total'] / request_count:.2f} batches")


if __name__ == "__main__":
    main()
