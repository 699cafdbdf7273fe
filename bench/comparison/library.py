"""The cases that run poolfs_library_bench, and those of a very large pool."""

import os
import re
import time
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from .results import Figures
from .systems import BUILD_DIRECTORY, POOLFS, create_scratch_directory, run_command, start_cluster

BENCHMARKS = ["memory", "costs", "publish", "sequential"]
FILE_COUNTS = [10_000, 1_000_000]
BASE_FILES_PER_DIRECTORY = 1000


def run_library_benchmark(*arguments: str) -> dict[str, Figures]:
    """Groups the "CASE.COLUMN VALUE" lines of the output by case."""
    cases: dict[str, Figures] = defaultdict(dict)
    for line in run_command(BUILD_DIRECTORY / "poolfs_library_bench", *arguments).splitlines():
        name, value = line.split()
        case, _, column = name.rpartition(".")
        cases[case][column] = float(value)
    return cases


def measure_write_back() -> dict[str, Figures]:
    cases = run_library_benchmark("scaling", "--hosts=1,32", "--write-back")
    return {case.replace("scaling", "publish.poolfs-write-back"): figures
            for case, figures in cases.items()}


def time_command(*arguments: str | Path) -> float:
    start_time = time.monotonic()
    run_command(*arguments)
    return time.monotonic() - start_time


def write_base_directory(directory: Path) -> None:
    directory.mkdir(parents=True)
    for index in range(BASE_FILES_PER_DIRECTORY):
        (directory / f"{index}.h").write_text(f"{directory.name}/{index}\n")


def read_private_mebibytes(pid: int) -> float:
    status = Path(f"/proc/{pid}/status").read_text()
    return int(re.findall(r"RssAnon:\s*(\d+)", status)[0]) / 1024


def measure_capacity(file_count: int) -> Figures:
    """A tenth of `file_count` is in one directory, and the base image has a fifth as many again."""
    with create_scratch_directory() as scratch:
        base, farm = scratch / "base", scratch / "farm"
        directory_count = file_count // 5 // BASE_FILES_PER_DIRECTORY
        with ProcessPoolExecutor() as executor:
            list(executor.map(write_base_directory,
                              [base / str(index) for index in range(directory_count)]))
        farm.mkdir()
        pool = farm / "pool"
        mkfs_options = [f"--base={base}", f"--size={file_count * 2048 + (256 << 20)}",
                        f"--max-entries={file_count * 5 // 2 + 50_000}", "--max-hosts=16"]
        # In a virtual machine the first run also waits for the hypervisor to provide the memory,
        # as far as no earlier case has just freed it.
        figures = {"first_mkfs_s": time_command(POOLFS, "mkfs", pool, *mkfs_options)}
        pool.unlink()
        figures["mkfs_s"] = time_command(POOLFS, "mkfs", pool, *mkfs_options)
        figures |= run_library_benchmark("capacity", f"--pool={pool}",
                                         f"--files={file_count}")["capacity"]
        figures["fsck_s"] = time_command(POOLFS, "fsck", pool)

        start_time = time.monotonic()
        with start_cluster(farm, 1, []) as mounts:
            figures["mount_s"] = time.monotonic() - start_time
            large_directory = mounts.directories[0] / "files/0"
            time_command(POOLFS, "cache", "create", "--independent", large_directory)
            figures["prune_s"] = time_command(POOLFS, "prune", large_directory, "--max-age=1ms")
            figures["daemon_mib"] = read_private_mebibytes(mounts.daemon_pids[0])
            if os.path.exists(large_directory) and os.listdir(large_directory):
                raise RuntimeError(f"prune left files in {large_directory}")
    return figures
