#!/usr/bin/env python3
"""Measures the latency of a pool with one copy and with two, and the stall of a failover.

Every connection to a server passes a proxy that delays it, so servers are as far from each other
as from the hosts. Needs FUSE.
"""

import argparse
import asyncio
import contextlib
import json
import multiprocessing
import os
import signal
import socket
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path


async def forward_bytes(reader: asyncio.StreamReader, writer: asyncio.StreamWriter,
                        delay: float) -> None:
    loop = asyncio.get_running_loop()
    with contextlib.suppress(OSError):
        while data := await reader.read(1 << 20):
            loop.call_later(delay, writer.write, data)
    loop.call_later(delay, writer.close)


async def serve_proxy(listener: socket.socket, server_port: int, delay: float) -> None:
    tasks = []  # The event loop holds only weak references.

    async def relay_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        tasks.append(asyncio.current_task())
        try:
            server_reader, server_writer = await asyncio.open_connection("127.0.0.1", server_port)
        except OSError:
            return writer.close()
        await asyncio.gather(forward_bytes(reader, server_writer, delay),
                             forward_bytes(server_reader, writer, delay))

    await (await asyncio.start_server(relay_connection, sock=listener)).serve_forever()


def wait_until(condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 120
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError("the servers or mounts did not become ready")
        time.sleep(0.1)


class Farm(contextlib.ExitStack):
    def __init__(self, poolfs: str, options: argparse.Namespace) -> None:
        super().__init__()
        self.poolfs = poolfs
        self.options = options
        self.directory = Path(self.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm")))
        self.servers: list[subprocess.Popen[bytes]] = []

    def run_command(self, *arguments: object) -> str:
        return subprocess.run([self.poolfs, *map(str, arguments)], stdout=subprocess.PIPE,
                              text=True, check=True).stdout

    def start_daemon(self, *arguments: object) -> "subprocess.Popen[bytes]":
        process = subprocess.Popen([self.poolfs, *map(str, arguments)], stdout=subprocess.PIPE,
                                   stderr=subprocess.DEVNULL)
        self.enter_context(process)
        self.callback(process.send_signal, signal.SIGCONT)
        self.callback(process.terminate)
        return process

    def reserve_port(self) -> int:
        reservation = self.enter_context(socket.socket())
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("127.0.0.1", 0))
        return int(reservation.getsockname()[1])

    def start_proxy(self) -> tuple[str, str]:
        """Returns the address of the proxy, and that of its server."""
        listener = self.enter_context(socket.create_server(("127.0.0.1", 0)))
        listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        port = self.reserve_port()
        delay = self.options.round_trip_ms / 2000
        proxy = multiprocessing.Process(
            target=lambda: asyncio.run(serve_proxy(listener, port, delay)))
        proxy.start()
        self.callback(proxy.kill)
        return f"127.0.0.1:{listener.getsockname()[1]}", f"127.0.0.1:{port}"

    def start_servers(self, replica_count: int) -> str:
        member_count = self.options.servers
        members = [[self.start_proxy() for _ in range(replica_count)] for _ in range(member_count)]
        path = self.directory / "pool"
        self.run_command("mkfs", path, "--size=1G", f"--partitions={member_count}")
        for index, replicas in enumerate(members):
            os.rename(f"{path}{index or ''}", f"{path}{index}.0")
            for replica, (proxy, server) in enumerate(replicas):
                peer_options = [f"--advertise={proxy}", f"--peer={replicas[replica - 1][0]}",
                                f"--arbiter={members[index - 1][0][0]}"]
                self.servers.append(self.start_daemon(
                    "serve", self.directory / f"pool{index}.{replica}", "--listen", server,
                    *(peer_options if replica_count > 1 else [])))
                assert self.servers[-1].stdout and self.servers[-1].stdout.readline()
        url = "tcp://" + ",".join("+".join(proxy for proxy, _ in replicas) for replicas in members)
        wait_until(lambda: '"is_redundant":false' not in self.run_command("status", url, "--json"))
        return url

    def mount_cache(self, url: str, name: str) -> str:
        address = f"127.0.0.1:{self.reserve_port()}"
        mount_point = self.directory / name
        mount_point.mkdir()
        self.start_daemon("mount", url, mount_point, "--foreground", "--http-listen", address)
        wait_until(lambda: os.path.ismount(mount_point))
        if not (mount_point / "cache").exists():
            self.run_command("cache", "create", mount_point / "cache")
        return f"http://{address}/cache" if self.options.http else f"{mount_point}/cache"

    def measure_latency(self, replica_count: int) -> str:
        url = self.start_servers(replica_count)
        caches = [self.mount_cache(url, name) for name in ("host0", "host1")]
        load = ["bench", *caches, "--mix=publish=20,hit=50,miss=30", "--sizes=small", "--keep",
                "--shared-names=64", "--hot-directories=16", "--clients=4", "--json"]
        self.run_command(*load, "--setup-only")
        self.run_command("pin", "--recursive", self.directory / "host0/cache")
        if self.options.failover:
            signal.signal(signal.SIGALRM, lambda *_: self.servers[0].send_signal(signal.SIGSTOP))
            signal.alarm(self.options.seconds // 2)
        report = json.loads(self.run_command(*load, f"--duration={self.options.seconds}s"))
        operations = report["total"]["operations"]
        return "  ".join(f"{name} " + " ".join(f"{operations[name][field] / 1000:6.1f}"
                                               for field in ("p50_us", "p99_us", "max_us"))
                         for name in ("hit", "publish"))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("poolfs", nargs="+", help="binaries to compare; the first gives one copy")
    parser.add_argument("--round-trip-ms", type=float, default=4)
    parser.add_argument("--servers", type=int, default=3)
    parser.add_argument("--seconds", type=int, default=15)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--failover", action="store_true", help="pause the primary of member 0")
    parser.add_argument("--http", action="store_true", help="use the HTTP listeners of the mounts")
    options = parser.parse_args()
    cases = [(poolfs, 2) for poolfs in options.poolfs]
    if not options.failover:
        cases.insert(0, (options.poolfs[0], 1))
    print("copies, then p50, p99 and maximum in ms")
    for poolfs, replica_count in cases * options.repeats:
        with Farm(poolfs, options) as farm:
            print(replica_count, farm.measure_latency(replica_count), poolfs, flush=True)


if __name__ == "__main__":
    main()
