"""The cases that run `poolfs bench` on mounts."""

import json
import os
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from dataclasses import dataclass

from .results import Figures
from .systems import PEER_CACHE_MODES, REMOTE_VARIANTS, VARIANTS, Builds, Mounts, start_system

PAUSE_SECONDS = 30
FAULT_DELAY_SECONDS = 1
# A new daemon takes about a second to reach its scheduling policy.
STARTUP_SECONDS = 1.5


def kill_host(pid: int) -> None:
    os.kill(pid, signal.SIGKILL)


def pause_host(pid: int) -> None:
    os.kill(pid, signal.SIGSTOP)
    try:
        time.sleep(PAUSE_SECONDS)
    finally:
        os.kill(pid, signal.SIGCONT)


@dataclass(frozen=True)
class Experiment:
    systems: list[str]
    mount_count: int
    options: list[str]
    is_pool_full: bool = False
    inject_fault: Callable[[int], None] | None = None  # Receives the pid of host 0's daemon.


def list_systems(*kinds: str) -> list[str]:
    """Interleaves the kinds, so that the two sides of a ratio run back to back."""
    return [f"{kind}-{variant}" for variant in VARIANTS for kind in kinds]


SMALL_FILES = ["--sizes=small", "--working-set=1G", "--duration=10s"]
EXPERIMENTS = {
    "closed": Experiment([*list_systems("poolfs", "floor", "baseline"), *PEER_CACHE_MODES, "tmpfs"],
                         8, ["--duration=4s"]),
    "peak": Experiment([*list_systems("poolfs", "floor"), "baseline-uring-pinned", "tmpfs"], 48,
                       ["--peak", "--duration=10s"], True),
    "kill": Experiment(list_systems("poolfs"), 48, ["--peak", "--duration=10s"], True, kill_host),
    "pause": Experiment(list_systems("poolfs"), 48, ["--peak", f"--duration={PAUSE_SECONDS + 2}s"],
                        True, pause_host),
    "writes": Experiment(list_systems("poolfs"), 48,
                         [*SMALL_FILES, "--mix=publish=12,race=3,create=25"]),
    "tenfold": Experiment(list_systems("poolfs"), 48, [*SMALL_FILES, "--rate=200000"]),
    "remote": Experiment([f"poolfs-{variant}" for variant in REMOTE_VARIANTS], 48,
                         ["--peak", "--sizes=small", "--working-set=256M", "--duration=10s"]),
}


def run_bench(builds: Builds, experiment: Experiment, mounts: Mounts) -> tuple[str, str]:
    """Returns the JSON report and the list of failures."""
    options = ["--json", "--prefill", "--keep", *experiment.options, *mounts.bench_options]
    if experiment.is_pool_full:
        options.append("--fill=90" if mounts.has_own_capacity else "--working-set=6G")
    if experiment.inject_fault:
        options.append("--faulty=0")
    command = [str(builds.current / "poolfs"), "bench", *map(str, mounts.directories), *options]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE,
                          text=True) as bench:
        assert bench.stderr is not None
        first_line = bench.stderr.readline()
        if "measuring" not in first_line:
            raise RuntimeError(first_line)
        if experiment.inject_fault:
            time.sleep(FAULT_DELAY_SECONDS)
            experiment.inject_fault(mounts.daemon_pids[0])
        return bench.communicate()


def measure_main_job(builds: Builds, experiment: Experiment, system: str) -> Figures:
    with start_system(builds, system, experiment.mount_count) as mounts:
        time.sleep(STARTUP_SECONDS)
        output, failures = run_bench(builds, experiment, mounts)
    report = json.loads(output)
    if not report["passed"]:
        # A peer that caches names may serve stale ones. That is counted, and is not fatal.
        if system not in PEER_CACHE_MODES:
            raise RuntimeError(f"{system}: {failures[:1000]}")
        print(f"{system}: {failures.splitlines()[0]}", file=sys.stderr)
    total = report["total"]
    figures = {"per_second": total["operations_per_second"]}
    for operation in ("publish", "hit", "miss"):
        for quantile in ("p50", "p99"):
            figures[f"{operation}_{quantile}"] = total["operations"][operation][f"{quantile}_us"]
    figures["max"] = max(operation["max_us"] for operation in total["operations"].values())
    figures["wrong"] = total["wrong_answers"] + total["errors"]
    return figures
