#!/usr/bin/env python3
"""Usage: compare_run.py POOLFS [ROW...]

Measures `poolfs run` against tmpfs and the plain mount, alternating between them. Needs root.
"""
import os
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path

POOLFS = os.path.abspath(sys.argv[1]) if len(sys.argv) > 1 else sys.exit(__doc__)
SYSTEMS = ["tmpfs", "mount", "run"]
SOURCE = "".join(f"#include <{name}.h>\n" for name in "stdio stdlib string pthread signal".split())
Command = tuple[list[str], dict[str, str]]  # Arguments and environment.


def run_command(*arguments: str | Path) -> str:
    result = subprocess.run(arguments, capture_output=True, text=True, timeout=300)
    return result.stdout if result.returncode == 0 else sys.exit(result.stderr + result.stdout)


@contextmanager
def start_cluster() -> Iterator[dict[str, Path]]:
    """Yields the directory of each system. The working directory is on tmpfs."""
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        os.chdir(directory)
        os.mkdir("tmpfs")
        run_command(POOLFS, "cluster", "up", "cluster", "--hosts=1", "--size=4G")
        try:
            mount = Path(directory, "cluster/host0")
            run_command(POOLFS, "cache", "create", mount / "bench")
            yield {"tmpfs": Path(directory, "tmpfs"), "mount": mount, "run": mount}
        finally:
            run_command(POOLFS, "cluster", "down", "cluster")


def get_environment(system: str) -> dict[str, str]:
    lines = run_command("env", "-i", POOLFS, "run", "env").splitlines() if system == "run" else []
    return {"PATH": "/usr/bin"} | dict(line.split("=", 1) for line in lines)


def time_commands(commands: dict[str, Command], run_count: int) -> dict[str, str]:
    """Median microseconds, alternating between the commands."""
    durations: dict[str, list[float]] = {system: [] for system in commands}
    for _ in range(run_count):
        for system, (arguments, environment) in commands.items():
            start_time = time.perf_counter()
            status = os.waitpid(os.posix_spawn(arguments[0], arguments, environment), 0)[1]
            durations[system].append((time.perf_counter() - start_time) * 1e6)
            assert status == 0, arguments
    return {system: f"{statistics.median(values):.0f}" for system, values in durations.items()}


def measure_without_pool(run_count: int, *arguments: str) -> dict[str, str]:
    with start_cluster():
        Path("main.c").write_text(SOURCE)
        commands = {name: (list(arguments), get_environment(name)) for name in ("tmpfs", "run")}
        return time_commands(commands, run_count)


def measure_ccache_hit() -> dict[str, str]:
    with start_cluster() as directories:
        Path("main.c").write_text(SOURCE)
        os.utime("main.c", (0, 0))
        time.sleep(2)  # ccache does not use its direct mode for a file that has just changed.
        return time_commands({
            system: (["/usr/bin/ccache", "gcc", "-c", "main.c"], get_environment(system) | {
                "CCACHE_DIR": os.path.abspath("ccache"), "CCACHE_REMOTE_ONLY": "1",
                "CCACHE_REMOTE_STORAGE": f"file:{path}/bench|update-mtime=true"})
            for system, path in directories.items()}, 500)


def measure_toolchain() -> dict[str, str]:
    """A compile with a copy of GCC and of the system headers."""
    with start_cluster() as directories:
        Path("main.c").write_text(SOURCE)
        compiler = os.path.realpath("/usr/bin/gcc")
        library_directory = Path(run_command("gcc", "-print-prog-name=cc1").strip()).parent
        headers = run_command("gcc", "-O2", "-M", "main.c").replace("\\", "").split()[2:]
        for system in ("tmpfs", "mount"):
            run_command("cp", "-r", "--parents", compiler, library_directory, directories[system])
            run_command("cp", "--parents", *headers, directories[system])
        return time_commands({
            system: ([f"{path}{compiler}", f"--sysroot={path}", "-O2", "-c", "main.c"],
                     get_environment(system))
            for system, path in directories.items()}, 40)


ROWS: dict[str, Callable[[], dict[str, str]]] = {
    "ccache-hit": measure_ccache_hit,
    "start": partial(measure_without_pool, 1000, "/bin/true"),
    "compile": partial(measure_without_pool, 100, "/usr/bin/gcc", "-O2", "-c", "main.c"),
    "toolchain": measure_toolchain,
}

for row in sys.argv[2:] or list(ROWS):
    values = ROWS[row]()
    print(row, *(f"| {system} {values[system]}" for system in SYSTEMS if system in values))
