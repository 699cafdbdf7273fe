#!/usr/bin/env python3
"""Compares a durable server with one in memory, with nginx and with fio. See
docs/operations/durability.md.

Needs root, nginx and fio. The load goes through gateways or mounts, without a memory limit.
"""

import argparse
import contextlib
import json
import re
import socket
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from comparison.systems import NGINX_CONFIGURATION, is_listening, wait_until

OBJECT_SIZE = 104_000  # The mean of `poolfs bench --sizes medium`.
MIB = 1 << 20


def run_command(*arguments: object) -> str:
    return subprocess.check_output(list(map(str, arguments)), text=True)


def find_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return int(listener.getsockname()[1])


@contextlib.contextmanager
def limit_memory(parent: Path | None, size: int) -> Iterator[list[object]]:
    """Returns the prefix of a command whose memory and page cache are limited to `size` bytes."""
    if parent is None:
        yield []
        return
    group = Path(tempfile.mkdtemp(prefix="poolfs-bench-", dir=parent))
    try:
        name = "memory.max" if (group / "memory.max").exists() else "memory.limit_in_bytes"
        (group / name).write_text(str(size))
        yield ["sh", "-c", 'echo $$ >"$0" && exec "$@"', group / "cgroup.procs"]
    finally:
        group.rmdir()


@contextlib.contextmanager
def start_daemon(port: int, *arguments: object) -> Iterator[int]:
    """Returns the process ID once the daemon listens on `port`."""
    with subprocess.Popen(list(map(str, arguments)), stdout=subprocess.DEVNULL) as process:
        try:
            wait_until(lambda: is_listening("127.0.0.1", port), str(arguments))
            yield process.pid
        finally:
            process.terminate()


def is_redundant(poolfs: Path, url: str) -> bool:
    status = subprocess.run([poolfs, "status", "--json", url], capture_output=True, check=False)
    members = json.loads(status.stdout or "{}").get("members", [])
    return bool(members) and all(member["is_redundant"] for member in members)


def print_memory(pid: int, pool_size: int) -> None:
    sizes = dict(re.findall(r"(\w+):\s+(\d+) kB", Path(f"/proc/{pid}/status").read_text()))
    print(f"{'':8} anonymous memory {int(sizes['RssAnon']) >> 10} MiB, page tables "
          f"{int(sizes['VmPTE']) >> 10} MiB, for a pool of {pool_size // MIB} MiB", flush=True)


class Benchmark:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.poolfs: Path = options.poolfs

    def run_load(self, name: str, targets: list[str], data_size: int, clients: int) -> None:
        seconds = self.options.seconds
        operations = json.loads(run_command(
            self.poolfs, "bench", *targets, "--json", "--prefill", "--keep", "--shared-hits=0",
            f"--working-set={data_size}", f"--duration={seconds}s", f"--zipf={self.options.zipf}",
            f"--clients={clients // len(targets)}",
            f"--mix={self.options.mix}"))["total"]["operations"]
        print(f"{name:8}", *(
            f"{kind} {operations[kind]['count'] / seconds:.0f}/s"
            f" p50 {operations[kind]['p50_us']:.0f} p99 {operations[kind]['p99_us']:.0f} us;"
            for kind in ("hit", "miss", "publish") if operations[kind]["count"] != 0), flush=True)

    @contextlib.contextmanager
    def serve_pool(self, parent: Path, prefix: list[object], clients: int,
                   *mkfs_options: str) -> Iterator[tuple[list[str], int]]:
        """Returns each host's URL or path of a cache tree, and the first server's process ID."""
        host_count = min(self.options.hosts, clients)
        ports = [find_port() for _ in range(self.options.copies)]
        addresses = [f"127.0.0.1:{port}" for port in ports]
        url = "tcp://" + "+".join(addresses)
        with tempfile.TemporaryDirectory(dir=parent) as directory, contextlib.ExitStack() as stack:
            run_command(*prefix, self.poolfs, "mkfs", f"{directory}/pool0", "--max-hosts=16",
                        *mkfs_options)
            peer_options: list[list[str]] = [[]]
            if len(ports) == 2:
                port = find_port()
                stack.enter_context(
                    start_daemon(port, self.poolfs, "arbiter", f"--listen=127.0.0.1:{port}"))
                peer_options = [[f"--peer={peer}", f"--arbiter=127.0.0.1:{port}"]
                                for peer in reversed(addresses)]
            pids = [stack.enter_context(start_daemon(
                port, *prefix, self.poolfs, "serve", f"{directory}/pool{index}",
                f"--listen={addresses[index]}", *peer_options[index]))
                for index, port in enumerate(ports)]
            if len(ports) == 2:
                wait_until(lambda: is_redundant(self.poolfs, url), "the second copy")
            run_command(self.poolfs, "cache", "create", "--pool", url, "/cache")
            yield [stack.enter_context(self.start_host(url, Path(directory) / f"mount{index}"))
                   for index in range(host_count)], pids[0]

    @contextlib.contextmanager
    def start_host(self, url: str, mount_point: Path) -> Iterator[str]:
        port = find_port()
        listen_option = f"--http-listen=127.0.0.1:{port}"
        if not self.options.mount:
            with start_daemon(port, self.poolfs, "gateway", url, listen_option):
                yield f"http://127.0.0.1:{port}/cache"
            return
        mount_point.mkdir()
        with start_daemon(port, self.poolfs, "mount", "--foreground", url, mount_point,
                          listen_option):
            wait_until((mount_point / "cache").exists, "the mount")
            yield f"{mount_point}/cache"

    def measure_pool(self, name: str, parent: Path, prefix: list[object], data_size: int,
                     clients: int) -> None:
        size = data_size * 5 // 4 // MIB * MIB + 256 * MIB
        with self.serve_pool(parent, prefix, clients, f"--size={size}",
                             f"--max-entries={size * 22 // 10 // OBJECT_SIZE}") as (targets, _):
            self.run_load(name, targets, data_size, clients)

    def measure_nginx(self, prefix: list[object], data_size: int, clients: int) -> None:
        port = find_port()
        with tempfile.TemporaryDirectory(dir=self.options.directory) as directory:
            path = Path(directory) / "nginx.conf"
            path.write_text(NGINX_CONFIGURATION % ("127.0.0.1", port))
            with start_daemon(port, *prefix, "nginx", "-p", directory, "-c", path):
                self.run_load("nginx", [f"http://127.0.0.1:{port}"] * self.options.hosts,
                              data_size, clients)

    def run_fio(self, *arguments: str) -> Any:
        with tempfile.TemporaryDirectory(dir=self.options.directory) as directory:
            return json.loads(run_command(
                "fio", "--name=job", f"--directory={directory}", "--direct=1", "--overwrite=1",
                "--time_based", "--runtime=2", "--output-format=json", *arguments))["jobs"][0]

    def measure_latency(self) -> None:
        for size in ("4k", "104k"):
            job = self.run_fio("--rw=write", f"--bs={size}", "--size=64M", "--sync=dsync")
            median = job["write"]["clat_ns"]["percentile"]["50.000000"] / 1000
            print(f"fio      a synchronized write of {size}: p50 {median:.0f} us")
        self.measure_pool("memory", Path("/dev/shm"), [], 256 * MIB, 1)
        self.measure_pool("durable", self.options.directory, [], 256 * MIB, 1)

    def measure_capacity(self) -> None:
        data_size, clients = self.options.data_mib * MIB, self.options.clients
        job = self.run_fio("--rw=randread", "--bs=104k", f"--size={min(data_size, 2 << 30)}",
                           "--ioengine=libaio", f"--iodepth={clients}")
        print(f"fio      {job['read']['iops']:.0f} reads/s of 104k")
        self.measure_pool("memory", Path("/dev/shm"), [], data_size, clients)
        with limit_memory(self.options.cgroup, self.options.limit_mib * MIB) as prefix:
            self.measure_pool("durable", self.options.directory, prefix, data_size, clients)
        with limit_memory(self.options.cgroup, self.options.limit_mib * MIB) as prefix:
            self.measure_nginx(prefix, data_size, clients)

    def measure_memory(self) -> None:
        """Fills 80% of a pool that has the default --max-entries."""
        data_size = self.options.data_mib * MIB
        size = data_size * 5 // 4
        with (limit_memory(self.options.cgroup, self.options.limit_mib * MIB) as prefix,
              self.serve_pool(self.options.directory, prefix, self.options.clients,
                              f"--size={size}") as (targets, pid)):
            self.run_load("durable", targets, data_size, self.options.clients)
            print_memory(pid, size)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("poolfs", type=lambda path: Path(path).resolve())
    parser.add_argument("directory", type=Path, help="on the disk to measure")
    parser.add_argument("case", choices=("latency", "capacity", "memory"))
    parser.add_argument("--copies", type=int, choices=(1, 2), default=1)
    parser.add_argument("--mount", action="store_true", help="use a mount in place of HTTP")
    parser.add_argument("--mix", default="publish=20,hit=50,miss=30")
    parser.add_argument("--cgroup", type=Path, help="a cgroup with the memory controller, below "
                        "which the servers of `capacity` and `memory` are limited (default: none)")
    parser.add_argument("--limit-mib", type=int, default=1024)
    parser.add_argument("--data-mib", type=int, default=8192)
    parser.add_argument("--clients", type=int, default=32)
    parser.add_argument("--hosts", type=int, default=8, help="over which the clients are spread")
    parser.add_argument("--zipf", type=float, default=1)
    parser.add_argument("--seconds", type=int, default=20)
    parser.add_argument("--rounds", type=int, default=3)
    options = parser.parse_args()
    benchmark = Benchmark(options)
    for _ in range(options.rounds):
        getattr(benchmark, f"measure_{options.case}")()


if __name__ == "__main__":
    main()
