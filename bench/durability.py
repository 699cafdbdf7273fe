#!/usr/bin/env python3
"""Compares a durable server with one in memory, with nginx and with fio. See
docs/operations/durability.md.

Needs root, nginx and fio. The load goes through `poolfs gateway`, which has no memory limit.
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


class Benchmark:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.poolfs: Path = options.poolfs

    def run_load(self, name: str, url: str, data_size: int, *load: str) -> None:
        report = json.loads(run_command(
            self.poolfs, "bench", url, "--json", "--prefill", "--keep", "--shared-hits=0",
            f"--working-set={data_size}", f"--duration={self.options.seconds}s",
            f"--zipf={self.options.zipf}", *load))
        operations = report["total"]["operations"]
        print(f"{name:8}", *(
            f"{kind} {operations[kind]['count'] / self.options.seconds:7.0f}/s"
            f" p50 {operations[kind]['p50_us']:6.0f} p99 {operations[kind]['p99_us']:6.0f} us;"
            for kind in ("hit", "miss", "publish")), flush=True)

    def measure_pool(self, name: str, parent: Path, prefix: list[object], data_size: int,
                     *load: str) -> None:
        size = data_size * 5 // 4 // MIB * MIB + 256 * MIB
        port, http_port = find_port(), find_port()
        url = f"tcp://127.0.0.1:{port}"
        with tempfile.TemporaryDirectory(dir=parent) as directory, contextlib.ExitStack() as stack:
            path = f"{directory}/pool"
            run_command(*prefix, self.poolfs, "mkfs", path, f"--size={size}", "--max-hosts=16",
                        f"--max-entries={size * 22 // 10 // OBJECT_SIZE}")
            pid = stack.enter_context(start_daemon(
                port, *prefix, self.poolfs, "serve", path, f"--listen=127.0.0.1:{port}"))
            run_command(self.poolfs, "cache", "create", "--pool", url, "/cache")
            stack.enter_context(start_daemon(
                http_port, self.poolfs, "gateway", url, f"--http-listen=127.0.0.1:{http_port}"))
            self.run_load(name, f"http://127.0.0.1:{http_port}/cache", data_size, *load)
            sizes = dict(re.findall(r"(\w+):\s+(\d+) kB", Path(f"/proc/{pid}/status").read_text()))
            print(f"{'':8} anonymous memory {int(sizes['RssAnon']) >> 10} MiB, page tables "
                  f"{int(sizes['VmPTE']) >> 10} MiB, for a pool of {size // MIB} MiB")

    def measure_nginx(self, prefix: list[object], data_size: int, *load: str) -> None:
        port = find_port()
        with tempfile.TemporaryDirectory(dir=self.options.directory) as directory:
            path = Path(directory) / "nginx.conf"
            path.write_text(NGINX_CONFIGURATION % ("127.0.0.1", port))
            with start_daemon(port, *prefix, "nginx", "-p", directory, "-c", path):
                self.run_load("nginx", f"http://127.0.0.1:{port}", data_size, *load)

    def run_fio(self, *arguments: str) -> Any:
        with tempfile.TemporaryDirectory(dir=self.options.directory) as directory:
            return json.loads(run_command(
                "fio", "--name=job", f"--directory={directory}", "--direct=1", "--overwrite=1",
                "--time_based", f"--runtime={self.options.seconds}", "--output-format=json",
                *arguments))["jobs"][0]

    def measure_latency(self) -> None:
        load = ("--clients=1", "--mix=publish=20,hit=50,miss=30")
        for size in ("4k", "104k"):
            job = self.run_fio("--rw=write", f"--bs={size}", "--size=64M", "--sync=dsync")
            median = job["write"]["clat_ns"]["percentile"]["50.000000"] / 1000
            print(f"fio      a synchronized write of {size}: p50 {median:.0f} us")
        self.measure_pool("memory", Path("/dev/shm"), [], 256 * MIB, *load)
        self.measure_pool("durable", self.options.directory, [], 256 * MIB, *load)

    def measure_capacity(self) -> None:
        data_size, clients = self.options.data_mib * MIB, self.options.clients
        load = (f"--clients={clients}", "--mix=publish=20,hit=50,miss=30")
        job = self.run_fio("--rw=randread", "--bs=104k", f"--size={min(data_size, 2 << 30)}",
                           "--ioengine=libaio", f"--iodepth={clients}")
        print(f"fio      {job['read']['iops']:.0f} reads/s of 104k")
        self.measure_pool("memory", Path("/dev/shm"), [], data_size, *load)
        with limit_memory(self.options.cgroup, self.options.limit_mib * MIB) as prefix:
            self.measure_pool("durable", self.options.directory, prefix, data_size, *load)
        with limit_memory(self.options.cgroup, self.options.limit_mib * MIB) as prefix:
            self.measure_nginx(prefix, data_size, *load)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("poolfs", type=lambda path: Path(path).resolve())
    parser.add_argument("directory", type=Path, help="on the disk to measure")
    parser.add_argument("case", choices=("latency", "capacity"))
    parser.add_argument("--cgroup", type=Path, help="a cgroup with the memory controller, below "
                        "which the servers of `capacity` are limited (default: no limit)")
    parser.add_argument("--limit-mib", type=int, default=1024)
    parser.add_argument("--data-mib", type=int, default=8192)
    parser.add_argument("--clients", type=int, default=32)
    parser.add_argument("--zipf", type=float, default=1)
    parser.add_argument("--seconds", type=int, default=20)
    parser.add_argument("--rounds", type=int, default=3)
    options = parser.parse_args()
    benchmark = Benchmark(options)
    for _ in range(options.rounds):
        (benchmark.measure_latency if options.case == "latency" else benchmark.measure_capacity)()


if __name__ == "__main__":
    main()
