"""Starts and stops the file systems under test. All keep their data in memory."""

import contextlib
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2]
HOT_DIRECTORIES = [f"bench/d{index}" for index in range(4)]
# Each peer in its faster cache mode. bindfs stands for libfuse, and is coherent only when strict.
PEER_CACHE_MODES = {"moosefs": "default", "glusterfs": "default", "cephfs": "strict",
                    "bindfs": "strict"}
VARIANTS = ["uring-pinned", "uring", "dev-pinned", "dev"]
REMOTE_VARIANTS = ["uring-tcp-pinned", "dev-tcp-pinned"]
COMMAND_TIMEOUT_SECONDS = 900
URING_PARAMETER = Path("/sys/module/fuse/parameters/enable_uring")


@dataclass(frozen=True)
class Builds:
    current: Path
    baseline: Path

    def get_binary(self, kind: str) -> Path:
        return (self.baseline if kind == "baseline" else self.current) / "poolfs"


@dataclass
class Mounts:
    directories: list[Path]
    daemon_pids: list[int] = field(default_factory=list)
    bench_options: list[str] = field(default_factory=list)
    has_own_capacity: bool = False


def run_command(*arguments: str | Path, directory: Path | None = None,
                environment: dict[str, str] | None = None) -> str:
    result = subprocess.run(arguments, capture_output=True, text=True, errors="replace",
                            cwd=directory, env=environment, timeout=COMMAND_TIMEOUT_SECONDS,
                            check=False)
    if result.returncode != 0:
        raise RuntimeError(f"{' '.join(map(str, arguments))}: exit status {result.returncode}\n"
                           f"{result.stderr[-1000:]}")
    return result.stdout


@contextlib.contextmanager
def start_daemon(*arguments: str | Path, descriptors: tuple[int, ...] = ()) -> Iterator[None]:
    """The daemon inherits `descriptors`. Its log is printed if an exception ends the scope."""
    # Like a poolfs daemon it gets a session, which the kernel schedules as a group.
    with (tempfile.TemporaryFile("w+") as log,
          subprocess.Popen(arguments, stdout=log, stderr=log, pass_fds=descriptors,
                           start_new_session=True) as daemon):
        try:
            yield
        except Exception:
            log.seek(0)
            sys.stderr.write(log.read()[-1000:])
            raise
        finally:
            daemon.terminate()


def wait_until(condition: Callable[[], bool], description: str) -> None:
    deadline = time.monotonic() + 60
    while not condition():
        if time.monotonic() > deadline:
            raise RuntimeError(f"timeout waiting for {description}")
        time.sleep(0.01)


@contextlib.contextmanager
def create_scratch_directory() -> Iterator[Path]:
    path = Path(tempfile.mkdtemp(prefix="poolfs-compare-", dir="/dev/shm"))
    try:
        yield path
    finally:
        run_command("rm", "-rf", "--one-file-system", path)


@contextlib.contextmanager
def enable_fuse_uring() -> Iterator[None]:
    """Turns the kernel's FUSE io_uring transport on, and off again if it was off."""
    with contextlib.ExitStack() as stack:
        if URING_PARAMETER.read_text().strip() == "N":
            stack.callback(URING_PARAMETER.write_text, "N")
            URING_PARAMETER.write_text("Y")
        yield


def make_hot_directories(root: Path) -> list[Path]:
    paths = [root / name for name in HOT_DIRECTORIES]
    for path in paths:
        path.mkdir(parents=True, exist_ok=True)
    return paths


@contextlib.contextmanager
def start_cluster(binary: Path, directory: Path, host_count: int,
                  options: list[str]) -> Iterator[Mounts]:
    run_command(binary, "cluster", "up", directory, f"--hosts={host_count}", *options)
    try:
        hosts = [directory / f"host{index}" for index in range(host_count)]
        yield Mounts(hosts, [int(host.with_suffix(".pid").read_text()) for host in hosts],
                     has_own_capacity=True)
    finally:
        run_command(binary, "cluster", "down", directory)


@contextlib.contextmanager
def start_poolfs(binary: Path, directory: Path, mount_count: int, variant: str) -> Iterator[Mounts]:
    options = ["--size=8G", f"--fuse-transport={variant.partition('-')[0]}"]
    if "-tcp" in variant:
        options.append("--transport=tcp")
    with start_cluster(binary, directory, mount_count, options) as mounts:
        if variant.endswith("-tree"):
            run_command(binary, "cache", "create", mounts.directories[0] / "bench")
        hot_directories = make_hot_directories(mounts.directories[0])
        if variant.endswith(("-pinned", "-tree")):
            run_command(binary, "pin", *hot_directories)
        yield mounts
    run_command(binary, "fsck", directory / "pool")


@contextlib.contextmanager
def start_floor(binary: Path, directory: Path, mount_count: int, variant: str) -> Iterator[Mounts]:
    options = [f"--fuse-transport={variant.removesuffix('-pinned')}"]
    if variant.endswith("-pinned"):
        options.append("--pinned")
    mount_points = [directory / f"host{index}" for index in range(mount_count)]
    with contextlib.ExitStack() as stack:
        for mount_point in mount_points:
            mount_point.mkdir()
            stack.enter_context(start_daemon(binary, mount_point, *options))
        wait_until(lambda: all(map(os.path.ismount, mount_points)), f"{binary} {options}")
        yield Mounts(mount_points, bench_options=["--separate", "--ignore-content"])


@contextlib.contextmanager
def start_peer(name: str, directory: Path, mount_count: int) -> Iterator[Mounts]:
    script = SOURCE_DIRECTORY / "bench/peers" / f"{name}.sh"
    output = run_command("env", f"PEER_CACHE_MODE={PEER_CACHE_MODES[name]}", script, "up",
                         directory / name, str(mount_count))
    try:
        mounts = Mounts([Path(line) for line in output.splitlines()])
        make_hot_directories(mounts.directories[0])
        yield mounts
    finally:
        run_command(script, "down", directory / name)


@contextlib.contextmanager
def start_system(builds: Builds, system: str, mount_count: int) -> Iterator[Mounts]:
    """`system` is tmpfs, a peer, or poolfs, baseline or floor with a hyphen and a variant."""
    kind, _, variant = system.partition("-")
    with create_scratch_directory() as directory:
        manager: contextlib.AbstractContextManager[Mounts]
        if kind == "tmpfs":
            manager = contextlib.nullcontext(Mounts([directory] * mount_count))
        elif kind in PEER_CACHE_MODES:
            manager = start_peer(kind, directory, mount_count)
        elif kind == "floor":
            binary = builds.current / "poolfs-fuse-floor"
            manager = start_floor(binary, directory, mount_count, variant)
        else:
            manager = start_poolfs(builds.get_binary(kind), directory, mount_count, variant)
        with manager as mounts:
            yield mounts
