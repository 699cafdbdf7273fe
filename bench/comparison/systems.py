"""Starts and stops the file systems under test. All keep their data in memory."""

import contextlib
import os
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2]
BUILD_DIRECTORY = SOURCE_DIRECTORY / "build/release"
POOLFS = BUILD_DIRECTORY / "poolfs"
HOT_DIRECTORIES = [f"bench/d{index}" for index in range(4)]
FIRST_HTTP_PORT = 17470
# The options of `cluster up` for each word of a system's name.
CLUSTER_OPTIONS = {
    "dev": ["--fuse-transport=dev"],
    "uring": ["--fuse-transport=uring"],
    "http": ["--fuse-transport=dev", f"--http-port={FIRST_HTTP_PORT}"],
    "tcp": ["--transport=tcp"],
    "partitioned": ["--servers=3"],
    "replicated": ["--servers=3", "--replicas=2"],
}
NGINX_CONFIGURATION = """
daemon off; user root; worker_processes 8; pid nginx.pid; error_log stderr crit;
events {}
http {
  access_log off; sendfile on; keepalive_requests 1000000;
  client_max_body_size 0; client_body_buffer_size 1m; client_body_temp_path uploads;
  server { listen %s:%d reuseport; root cache; dav_methods PUT DELETE; create_full_put_path on; }
}
"""
COMMAND_TIMEOUT_SECONDS = 900
URING_PARAMETER = Path("/sys/module/fuse/parameters/enable_uring")


@dataclass
class Mounts:
    directories: list[Path]
    daemon_pids: list[int] = field(default_factory=list)
    bench_options: list[str] = field(default_factory=list)
    has_own_capacity: bool = False
    has_budget: bool = False
    urls: list[str] = field(default_factory=list)  # If set, clients use these instead.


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


def is_listening(address: str, port: int) -> bool:
    with socket.socket() as connection:
        return connection.connect_ex((address, port)) == 0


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
def start_cluster(directory: Path, host_count: int, options: list[str],
                  binary: Path = POOLFS) -> Iterator[Mounts]:
    run_command(binary, "cluster", "up", directory, f"--hosts={host_count}", *options)
    try:
        hosts = [directory / f"host{index}" for index in range(host_count)]
        yield Mounts(hosts, [int(host.with_suffix(".pid").read_text()) for host in hosts],
                     has_own_capacity=True)
    finally:
        run_command(binary, "cluster", "down", directory)


@contextlib.contextmanager
def start_poolfs(directory: Path, mount_count: int, features: list[str],
                 binary: Path) -> Iterator[Mounts]:
    """The features "pinned" and "http" follow the recipes of docs/guide/build-tools.md."""
    options = [option for feature in features for option in CLUSTER_OPTIONS.get(feature, [])]
    size = "8G" if mount_count > 8 else "2G"
    with start_cluster(directory, mount_count, [f"--size={size}", *options], binary) as mounts:
        root = mounts.directories[0]
        mounts.has_budget = "pinned" in features or "http" in features
        if mounts.has_budget:
            run_command(binary, "cache", "create", root / "bench", "--max-size=100%")
        hot_directories = make_hot_directories(root)
        if "pinned" in features:
            run_command(binary, "pin", *hot_directories)
        if "http" in features:
            mounts.urls = [f"http://127.0.0.1:{FIRST_HTTP_PORT + index}"
                           for index in range(mount_count)]
        yield mounts
    if not {"partitioned", "replicated"} & set(features):  # Otherwise the file is one member.
        run_command(binary, "fsck", directory / "pool")


@contextlib.contextmanager
def start_floor(directory: Path, mount_count: int, transport: str) -> Iterator[Mounts]:
    binary = BUILD_DIRECTORY / "poolfs-fuse-floor"
    options = [f"--fuse-transport={transport}", "--pinned"]
    mount_points = [directory / f"host{index}" for index in range(mount_count)]
    with contextlib.ExitStack() as stack:
        for mount_point in mount_points:
            mount_point.mkdir()
            stack.enter_context(start_daemon(binary, mount_point, *options))
        wait_until(lambda: all(map(os.path.ismount, mount_points)), f"{binary} {options}")
        yield Mounts(mount_points, bench_options=["--separate", "--ignore-content"])


@contextlib.contextmanager
def start_moosefs(directory: Path, mount_count: int) -> Iterator[Mounts]:
    script = SOURCE_DIRECTORY / "bench/peers/moosefs.sh"
    output = run_command(script, "up", directory / "moosefs", str(mount_count))
    try:
        mounts = Mounts([Path(line) for line in output.splitlines()])
        make_hot_directories(mounts.directories[0])
        yield mounts
    finally:
        run_command(script, "down", directory / "moosefs")


@contextlib.contextmanager
def start_nginx(directory: Path, address: str, port: int) -> Iterator[str]:
    """Returns the server's URL."""
    configuration_path = directory / "nginx.conf"
    configuration_path.write_text(NGINX_CONFIGURATION % (address, port))
    with start_daemon("nginx", "-p", directory, "-c", configuration_path):
        wait_until(lambda: is_listening(address, port), "nginx")
        yield f"http://{address}:{port}"


@contextlib.contextmanager
def start_system(system: str, mount_count: int, baselines: dict[str, Path]) -> Iterator[Mounts]:
    """`system` is tmpfs, nginx, moosefs, floor-TRANSPORT, or poolfs with hyphenated features.

    The suffix @COMMIT selects the binary `baselines[COMMIT]`.
    """
    name, _, commit = system.partition("@")
    kind, *features = name.split("-")
    binary = baselines[commit] if commit else POOLFS
    with create_scratch_directory() as directory, contextlib.ExitStack() as stack:
        if kind == "tmpfs":
            yield Mounts([directory] * mount_count)
        elif kind == "nginx":
            url = stack.enter_context(start_nginx(directory, "127.0.0.1", FIRST_HTTP_PORT))
            yield Mounts([], urls=[url] * mount_count)
        elif kind == "moosefs":
            yield stack.enter_context(start_moosefs(directory, mount_count))
        elif kind == "floor":
            yield stack.enter_context(start_floor(directory, mount_count, features[0]))
        else:
            yield stack.enter_context(start_poolfs(directory, mount_count, features, binary))
