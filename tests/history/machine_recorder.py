#!/usr/bin/env python3
"""Records a history on separate machines, while something else injects faults into the servers.

Run `prepare` once, then `record` on every host machine, and then `merge` and checker.py anywhere.
The pool must have two copies, and its mounts --allow-other and consecutive HTTP ports.
"""
import argparse
import bisect
import contextlib
import gzip
import json
import os
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

import client
import workload

GROUPS = workload.DEFAULTS["groups"].split(",")
# Without `ranges`, whose check needs intervals that are narrowed, and not widened.
WEIGHTS = "names=50,file=30,listing=4,lock=5,held=5,nest=4,flood=1"
# The assumed limit of the difference between two machines' clock rates.
MAX_DRIFT = 0.001
MAX_PER_MACHINE = 100  # Of hosts, and of clients.


def prepare_pool(options):
    os.umask(0o022)
    file_count = workload.DEFAULTS["file_count"]
    workload.create_base_files(options.mount, GROUPS, file_count)
    workload.create_files(
        options.poolfs, options.mount, GROUPS, file_count, workload.DEFAULTS["budget"]
    )


def serve_clock(port):
    with socket.socket(type=socket.SOCK_DGRAM) as server:
        server.bind(("0.0.0.0", port))
        while True:
            request, address = server.recvfrom(8)
            with contextlib.suppress(OSError):
                server.sendto(request + struct.pack("d", time.monotonic()), address)


def sample_clock(address, samples):
    """Appends (local send time, time of machine 0, local receive time)."""
    with socket.socket(type=socket.SOCK_DGRAM) as connection:
        connection.settimeout(0.5)
        while True:
            with contextlib.suppress(OSError):
                connection.sendto(struct.pack("d", time.monotonic()), address)
                samples.append((*struct.unpack("dd", connection.recv(16)), time.monotonic()))
            time.sleep(0.05)


def record_machine(options):
    host, port = options.clock.rsplit(":", 1)
    samples, problems = [], []
    if options.machine == 0:
        threading.Thread(target=serve_clock, args=(int(port),), daemon=True).start()
    else:
        address = host, int(port)
        threading.Thread(target=sample_clock, args=(address, samples), daemon=True).start()
    options.output.mkdir()
    with tempfile.TemporaryDirectory() as directory:
        config = {
            **workload.DEFAULTS,
            "seed": options.seed,
            "think": options.think,
            "fill": "",
            "output": directory,
            "mounts": options.mounts,
            "groups": GROUPS,
            "flags": f"{directory}/flags",
            "http_port": options.http_port,
            "deadline": time.monotonic() + options.end_at - time.time(),
            "weights": workload.parse_weights(WEIGHTS),
        }
        Path(config["flags"]).write_bytes(bytes(4096))
        Path(directory, "config.json").write_text(json.dumps(config))
        client_ids = iter(range(options.machine * MAX_PER_MACHINE + 1, 10**9))

        def run_clients(hosts_and_roles, deadline):
            processes = [
                subprocess.Popen(
                    [sys.executable, "-B", client.__file__, f"{directory}/config.json"]
                    + [str(next(client_ids)), str(host), role]
                )
                for host, role in hosts_and_roles
            ]
            for process in processes:
                with contextlib.suppress(subprocess.TimeoutExpired):
                    process.wait(max(0.1, deadline - time.monotonic()))
                if process.returncode != 0:
                    problems.append(f"client {process.args[-3:]} has status {process.returncode}")
                    process.kill()

        run_clients(
            [(host, role) for host in range(len(options.mounts)) for role in ("mount", "roam")],
            config["deadline"] + 40,
        )
        run_clients([(0, "audit")], time.monotonic() + 60)
        for path in Path(directory).glob("client*.jsonl"):
            (options.output / f"{path.name}.gz").write_bytes(gzip.compress(path.read_bytes(), 6))
    summary = {"index": options.machine, "config": config, "clock": samples, "problems": problems}
    (options.output / "machine.json").write_text(json.dumps(summary))
    print(f"machine {options.machine} has finished its record, with the problems {problems}")


class ClockBounds:
    """Bounds the time of machine 0 at a local time. That machine read its clock between a sample's
    send and receive times, and the offset changes by at most MAX_DRIFT per second.
    """

    def __init__(self, samples):
        self.times = [receive_time for _, _, receive_time in samples]
        self.bounds = [
            [reference - receive_time - slack, reference - send_time + slack]
            for send_time, reference, receive_time in samples
            for slack in [(receive_time - send_time) * MAX_DRIFT]
        ]
        pairs = [(index, index + 1) for index in range(len(samples) - 1)]
        for source, target in pairs + [pair[::-1] for pair in reversed(pairs)]:
            low, high = self.extrapolate_offsets(source, self.times[target])
            bounds = self.bounds[target]
            bounds[:] = max(bounds[0], low), min(bounds[1], high)
            if bounds[0] > bounds[1]:
                sys.exit(f"the clocks drift by more than {MAX_DRIFT} at {self.times[target]}")

    def extrapolate_offsets(self, index, local_time):
        drift = abs(local_time - self.times[index]) * MAX_DRIFT
        return self.bounds[index][0] - drift, self.bounds[index][1] + drift

    def convert_time(self, local_time):
        """Returns the earliest and the latest possible time. Machine 0 has no samples."""
        if not self.times:
            return local_time, local_time
        index = max(0, bisect.bisect(self.times, local_time) - 1)
        return tuple(local_time + offset for offset in self.extrapolate_offsets(index, local_time))


def merge_records(options):
    """Widens each call by the uncertainty of its clock, so skew cannot cause a false report."""
    options.output.mkdir()
    events, indices = [], []
    for directory in options.records:
        machine = json.loads((directory / "machine.json").read_text())
        if machine["index"] != 0 and not machine["clock"]:
            sys.exit(f"{directory} has no sample of the clock of machine 0")
        indices.append(machine["index"])
        events += [{"problem": problem} for problem in machine["problems"]]
        clock, uncertainties, longest_seconds = ClockBounds(machine["clock"]), [], 0
        for path in directory.glob("client*.jsonl.gz"):
            with gzip.open(path, "rt") as log, (options.output / path.stem).open("w") as merged:
                for row in (json.loads(line) for line in log if line.endswith("\n")):
                    earliest_start, latest_start = clock.convert_time(row[0])
                    if len(row) == 6:
                        row[:2] = earliest_start, machine["index"] * MAX_PER_MACHINE + row[1]
                    else:
                        uncertainties.append(latest_start - earliest_start)
                        longest_seconds = max(longest_seconds, row[1] - row[0])
                        row[:2] = earliest_start, clock.convert_time(row[1])[1]
                    print(json.dumps(row), file=merged)
        uncertainties.sort()
        print(
            f"machine {machine['index']}: {len(uncertainties)} calls, the longest of"
            f" {longest_seconds:.2f} s; the clock's uncertainty has a median of"
            f" {uncertainties[len(uncertainties) // 2] * 1e3:.2f} ms and a maximum of"
            f" {uncertainties[-1] * 1e3:.2f} ms"
        )
    events.append({"is_complete": sorted(indices) == list(range(options.machine_count))})
    if options.server_faults:
        events.append({"fault": "server_cut", "index": -1, "start": 0, "end": float("inf")})
    (options.output / "events.jsonl").write_text("".join(json.dumps(e) + "\n" for e in events))
    config = {**machine["config"], "pool": "replicated", "lease": 120, "reconnect_timeout": 15}
    (options.output / "config.json").write_text(json.dumps(config))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    prepare = commands.add_parser("prepare")
    prepare.set_defaults(function=prepare_pool)
    prepare.add_argument("poolfs")
    prepare.add_argument("mount")
    record = commands.add_parser("record")
    record.set_defaults(function=record_machine)
    record.add_argument("output", type=Path)
    record.add_argument("mounts", nargs="+")
    record.add_argument("--machine", type=int, required=True, help="index, from 0")
    record.add_argument("--http-port", type=int, required=True, help="of the first mount")
    record.add_argument("--clock", required=True, help="HOST:PORT, a free UDP port of machine 0")
    record.add_argument("--end-at", type=float, required=True, help="as `date +%%s` prints it")
    record.add_argument("--think", type=float, default=0.01, help="mean pause, in seconds")
    record.add_argument("--seed", type=int, default=1)
    merge = commands.add_parser("merge")
    merge.set_defaults(function=merge_records)
    merge.add_argument("output", type=Path)
    merge.add_argument("records", type=Path, nargs="+")
    merge.add_argument("--machine-count", type=int, required=True)
    merge.add_argument("--server-faults", action="store_true", help="accept slow calls, no errors")
    options = parser.parse_args()
    options.function(options)


if __name__ == "__main__":
    main()
