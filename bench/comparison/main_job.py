"""The cases that run `poolfs bench` on mounts or URLs."""

import json
import os
import shutil
import signal
import subprocess
import sys
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from .results import Figures
from .systems import POOLFS, Mounts, start_system

FIRST_COMMIT = "cbeb12d"  # The first that ran the main job. It has neither HTTP nor cache trees.
RELEASED_COMMIT = "19255a7"
BASELINE_COMMITS = [FIRST_COMMIT, RELEASED_COMMIT]
WORKING_SET_SHARE = 0.88  # Rounded up to whole blocks, the objects fill 90% of the pool.
PAUSE_SECONDS = 4
FAULT_DELAY_SECONDS = 1
# A new io_uring daemon takes about a second to reach its scheduling policy.
STARTUP_SECONDS = 1.5


def inject_faults(killed_pid: int, paused_pid: int) -> None:
    time.sleep(FAULT_DELAY_SECONDS)
    os.kill(killed_pid, signal.SIGKILL)
    os.kill(paused_pid, signal.SIGSTOP)
    try:
        time.sleep(PAUSE_SECONDS)
    finally:
        os.kill(paused_pid, signal.SIGCONT)


@dataclass(frozen=True)
class Experiment:
    systems: list[str]
    bench_options: list[str]
    is_peak: bool = False  # 48 hosts, or else 8.
    has_faults: bool = False
    fills_pool: bool = False  # A tree with a budget evicts by itself, and the clients do not.


def add_baselines(system: str, *commits: str) -> list[str]:
    return [system, *(f"{system}@{commit}" for commit in commits)]


CLOSED_LOOP_OPTIONS = ["--prefill", "--keep", "--duration=3s"]
PEAK_OPTIONS = ["--prefill", "--keep", "--peak", "--duration=6s"]
HTTP_SYSTEMS = ["poolfs-http", "poolfs-partitioned-http",
                *add_baselines("poolfs-replicated-http", RELEASED_COMMIT), "nginx"]
EXPERIMENTS = {
    "mapped": Experiment([
        *add_baselines("poolfs-dev", *BASELINE_COMMITS), "poolfs-dev-pinned", "floor-dev",
        *add_baselines("poolfs-uring", *BASELINE_COMMITS), "poolfs-uring-pinned", "floor-uring",
        *add_baselines("poolfs-http", RELEASED_COMMIT), "tmpfs"], CLOSED_LOOP_OPTIONS),
    "loopback": Experiment([
        *add_baselines("poolfs-tcp-dev", *BASELINE_COMMITS), "moosefs",
        *add_baselines("poolfs-replicated-dev", RELEASED_COMMIT),
        "poolfs-tcp-dev-pinned", "poolfs-tcp-uring-pinned",
        *add_baselines("poolfs-tcp-http", RELEASED_COMMIT),
        *add_baselines("poolfs-replicated-http", RELEASED_COMMIT), "nginx"], CLOSED_LOOP_OPTIONS),
    "saturated": Experiment(HTTP_SYSTEMS, [*CLOSED_LOOP_OPTIONS, "--clients=16"], fills_pool=True),
    # The clients delete their objects, so any eviction shows as a missing object.
    "deleting": Experiment(HTTP_SYSTEMS, [*CLOSED_LOOP_OPTIONS, "--clients=16"]),
    "builds": Experiment(HTTP_SYSTEMS, ["--builds", "--rate=11000", "--duration=6s"]),
    "peak": Experiment(["poolfs-dev", "poolfs-dev-pinned", "poolfs-uring-pinned", "floor-uring",
                        "poolfs-http", "tmpfs"], PEAK_OPTIONS, is_peak=True, fills_pool=True),
    "faults": Experiment(["poolfs-uring-pinned", "poolfs-http"], PEAK_OPTIONS, is_peak=True,
                         has_faults=True, fills_pool=True),
}


def list_bench_options(experiment: Experiment, mounts: Mounts) -> list[str]:
    options = list(experiment.bench_options)
    if experiment.fills_pool:
        size = (shutil.disk_usage(mounts.directories[0]).total if mounts.has_own_capacity
                else (7 if experiment.is_peak else 2) << 30)
        options.append(f"--working-set={int(size * WORKING_SET_SHARE)}")
        if mounts.has_budget:
            options.append("--external-eviction")
    if experiment.has_faults:
        options.append("--faulty=0,1")
    return options


def run_bench(experiment: Experiment, mounts: Mounts) -> tuple[str, str]:
    """Returns the JSON report and the list of failures."""
    # The mix adds the name of the cache tree itself.
    suffix = "/bench" if "--builds" in experiment.bench_options else ""
    targets = [f"{target}{suffix}" for target in mounts.urls or mounts.directories]
    command = [str(POOLFS), "bench", *targets, "--json", *list_bench_options(experiment, mounts),
               *mounts.bench_options]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE,
                          text=True) as bench:
        assert bench.stderr is not None
        first_line = bench.stderr.readline()
        if "measuring" not in first_line:
            raise RuntimeError(first_line)
        if experiment.has_faults:
            inject_faults(*mounts.daemon_pids[:2])
        return bench.communicate()


def extract_figures(report: dict[str, Any]) -> Figures:
    if "builds" in report:
        total, requests = report, report["requests"]
        figures = {"per_second": report["requests_per_second"]}
        latencies = {"build": report["builds"], "publish": requests["upload"],
                     "hit": requests["blob_read"]}
    else:
        total = report["total"]
        figures = {"per_second": total["operations_per_second"]}
        latencies = {name: total["operations"][name] for name in ("publish", "hit", "miss")}
    for name, latency in latencies.items():
        for quantile in ("p50", "p99"):
            figures[f"{name}_{quantile}"] = latency[f"{quantile}_us"]
    figures["wrong"] = total["wrong_answers"] + total["errors"]
    return figures


def measure_main_job(experiment: Experiment, system: str, baselines: dict[str, Path]) -> Figures:
    with start_system(system, 48 if experiment.is_peak else 8, baselines) as mounts:
        if "uring" in system:
            time.sleep(STARTUP_SECONDS)
        output, failures = run_bench(experiment, mounts)
    report = json.loads(output)
    if not report["passed"]:
        # MooseFS may serve stale names. That is counted, and is not fatal.
        if system != "moosefs":
            raise RuntimeError(f"{system}: {failures[:1000]}")
        print(f"{system}: {failures.splitlines()[0]}", file=sys.stderr)
    return extract_figures(report)
