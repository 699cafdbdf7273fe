#!/usr/bin/env python3
"""Runs the main job on the mounts of several poolfs binaries, in random order in each round.

Prints each binary's medians, and the median of its ratios to the first binary. The last binary
generates the load. Needs FUSE and an otherwise idle machine.
"""

import argparse
import contextlib
import json
import os
import random
import statistics
import subprocess
import tempfile
from pathlib import Path

# The options of `cluster up` and of `bench`.
SCENARIOS = {
    "peak": ("--hosts=48 --size=4G", "--peak --fill=90 --prefill"),
    "mapped": ("--hosts=8 --size=2G", ""),
    "tcp": ("--hosts=8 --size=2G --transport=tcp", ""),
}
PINNED_DIRECTORIES = ["bench", "bench/d0", "bench/d1", "bench/d2", "bench/d3"]


def run_command(*arguments: object) -> None:
    subprocess.run(list(map(str, arguments)), stdout=subprocess.DEVNULL, check=True)


def read_daemon_usage(cluster: Path) -> tuple[float, int]:
    """Returns the CPU time of all mounts and servers in microseconds, and their time slices."""
    cpu_time = slice_count = 0
    for pid_file in cluster.glob("*.pid"):
        for path in Path("/proc", pid_file.read_text().strip()).glob("task/*/schedstat"):
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                fields = path.read_text().split()
                cpu_time += int(fields[0])
                slice_count += int(fields[2])
    return cpu_time / 1000, slice_count


def read_steal_seconds() -> float:
    return int(Path("/proc/stat").read_text().split()[8]) / os.sysconf("SC_CLK_TCK")


def run_load(cluster: Path, options: argparse.Namespace) -> dict[str, float]:
    command = [options.poolfs[-1], "bench", *sorted(cluster.glob("host*[0-9]")), "--keep", "--json",
               f"--duration={options.seconds}s", *SCENARIOS[options.scenario][1].split()]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE,
                          text=True) as load:
        assert load.stderr
        first_line = load.stderr.readline()  # It announces the start of the measurement.
        start_cpu_time, start_slice_count = read_daemon_usage(cluster)
        start_steal_seconds = read_steal_seconds()
        output, errors = load.communicate()
    cpu_time, slice_count = read_daemon_usage(cluster)
    if load.returncode != 0:
        raise RuntimeError(f"poolfs bench exited with {load.returncode}: {first_line}{errors}")
    total = json.loads(output)["total"]
    operation_count = total["operations_per_second"] * options.seconds
    return {"per_second": total["operations_per_second"],
            **{f"{name}_{quantile}": total["operations"][name][f"{quantile}_us"]
               for name in ("hit", "publish") for quantile in ("p50", "p99")},
            "daemon_cpu": (cpu_time - start_cpu_time) / operation_count,
            "daemon_slices": (slice_count - start_slice_count) / operation_count,
            "steal_cpus": (read_steal_seconds() - start_steal_seconds) / options.seconds}


def measure_binary(poolfs: str, options: argparse.Namespace) -> dict[str, float]:
    with contextlib.ExitStack() as stack:
        cluster = Path(stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm")))
        run_command(poolfs, "cluster", "up", cluster, f"--fuse-transport={options.fuse_transport}",
                    *SCENARIOS[options.scenario][0].split())
        stack.callback(run_command, poolfs, "cluster", "down", cluster)
        for name in PINNED_DIRECTORIES:
            (cluster / "host0" / name).mkdir()
            if options.cache_tree and name == PINNED_DIRECTORIES[0]:
                run_command(poolfs, "cache", "create", cluster / "host0" / name)
            run_command(poolfs, "pin", cluster / "host0" / name)
        for _ in range(options.busy):
            process = subprocess.Popen(["sha256sum", "/dev/zero"], start_new_session=True)
            stack.enter_context(process)
            stack.callback(process.kill)
        figures = run_load(cluster, options)
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", choices=SCENARIOS,
                        help="48 mapped mounts at the peak rate, or 8 mounts in a closed loop")
    parser.add_argument("poolfs", nargs="+", help="binaries to compare")
    parser.add_argument("--fuse-transport", choices=("dev", "uring"), default="dev")
    parser.add_argument("--cache-tree", action="store_true", help="version 1.0 has none")
    parser.add_argument("--busy", type=int, default=0, help="number of competing processes")
    parser.add_argument("--seconds", type=int, default=5)
    parser.add_argument("--rounds", type=int, default=9)
    options = parser.parse_args()
    results: dict[str, list[dict[str, float]]] = {poolfs: [] for poolfs in options.poolfs}
    for _ in range(options.rounds):
        for poolfs in random.sample(list(results), len(results)):
            results[poolfs].append(measure_binary(poolfs, options))
    baseline = results[options.poolfs[0]]
    print("Times are in microseconds, and the daemons' figures for each operation.")
    fields = [field for field in baseline[0] if field != "steal_cpus"]
    print(*(f"{field:>13}" for field in fields))
    for poolfs, rounds in results.items():
        for field in fields:
            median = statistics.median(figures[field] for figures in rounds)
            ratio = statistics.median(figures[field] / first[field]
                                      for figures, first in zip(rounds, baseline))
            print(f"{median:7.1f} {ratio:4.2f}x", end=" ")
        print(poolfs)
    field = "publish_p99" if options.scenario == "peak" else "per_second"
    print(f"{field} of each round, and the CPUs that the hypervisor withheld:")
    for poolfs, rounds in results.items():
        print(*(f"{figures[field]:.0f} ({figures['steal_cpus']:.1f})" for figures in rounds),
              poolfs)


if __name__ == "__main__":
    main()
