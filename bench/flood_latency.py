#!/usr/bin/env python3
"""Measures the latency of one host's small PUTs, with and without a flood from another host.

Three replicating servers and two mounts run on loopback. Needs FUSE, and takes about 45 s.
"""

import argparse
import concurrent.futures
import contextlib
import http.client
import itertools
import json
import multiprocessing
import os
import random
import statistics
import sys
import time
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "tests/support/python"))
from harness.network import find_port_pair  # noqa: E402
from harness.ring_cluster import Ring  # noqa: E402

SMALL_OBJECT_SIZE, LARGE_OBJECT_SIZE = 20_000, 8_000_000
FLOOD_CLIENT_COUNT, PUTS_PER_SECOND, ROUND_COUNT = 8, 100, 3


class SessionRing(Ring):  # type: ignore[misc]
    """Gives each daemon its own session, and so its own scheduler autogroup."""

    def start_program(self, command: list[str], **options: Any) -> Any:
        return super().start_program(command, start_new_session=True, **options)


def measure_put(port: int, key: str, body: bytes) -> float:
    """Returns the latency in seconds, which is infinite unless the object was stored."""
    start_time = time.monotonic()
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=20)
    try:
        connection.request("PUT", f"/cache/{key}", body)
        is_stored = connection.getresponse().status == 201
    except ConnectionError:
        is_stored = False
    finally:
        connection.close()
    return time.monotonic() - start_time if is_stored else float("inf")


def flood_cache(port: int, prefix: str, stored_count: Any) -> None:
    body = bytes(LARGE_OBJECT_SIZE)
    for index in itertools.count():
        if measure_put(port, f"flood/{prefix}-{index}", body) != float("inf"):
            stored_count.value += 1


def read_scheduler_times(ring: Any) -> tuple[int, int]:
    """Returns the nanoseconds that the servers' threads have run, and have waited for a CPU."""
    run_time = wait_time = 0
    for server in ring.servers.values():
        for path in Path(f"/proc/{server.pid}/task").glob("*/schedstat"):
            with contextlib.suppress(OSError):
                fields = path.read_text().split()
                run_time += int(fields[0])
                wait_time += int(fields[1])
    return run_time, wait_time


def run_phase(ring: Any, port: int, flooding_port: int, name: str, flood_client_count: int,
              duration: float) -> float:
    """Prints the latencies of the small PUTs, and returns their p99."""
    counts = [multiprocessing.RawValue("i", 0) for _ in range(flood_client_count)]
    clients = [multiprocessing.Process(target=flood_cache, daemon=True,
                                       args=(flooding_port, f"{name}-{index}", count))
               for index, count in enumerate(counts)]
    for client in clients:
        client.start()
    start_time, start_times = time.monotonic(), read_scheduler_times(ring)
    with concurrent.futures.ThreadPoolExecutor(256) as executor:
        puts = []
        for index in range(int(duration * PUTS_PER_SECOND)):
            puts.append(executor.submit(measure_put, port, f"objects/{name}-{index}",
                                        bytes(SMALL_OBJECT_SIZE)))
            time.sleep(random.expovariate(PUTS_PER_SECOND))
    stored_size = sum(count.value for count in counts) * LARGE_OBJECT_SIZE
    flood_rate = stored_size / (time.monotonic() - start_time)
    run_time, wait_time = (end - start
                           for start, end in zip(start_times, read_scheduler_times(ring)))
    for client in clients:
        client.kill()
        client.join()
    latencies = sorted(put.result() * 1000 for put in puts)
    p50, p90, p99 = (latencies[len(latencies) * percent // 100] for percent in (50, 90, 99))
    print(f"{name}: p50 {p50:.1f} ms, p90 {p90:.1f} ms, p99 {p99:.1f} ms, "
          f"flood {flood_rate / 1e6:.0f} MB/s, servers ran {run_time / 1e9:.1f} s "
          f"and waited {wait_time / 1e9:.1f} s for a CPU", flush=True)
    return p99


def measure_ratios(ring: Any, duration: float) -> list[float]:
    if not ring.start_servers():
        raise RuntimeError(f"the pool is not redundant: {ring.read_log('server0')}")
    flooding_port, port = find_port_pair(), find_port_pair()
    ring.mount_pool("--http-listen", f"127.0.0.1:{flooding_port}")
    tree = ring.mount_pool("--http-listen", f"127.0.0.1:{port}") + "/cache"
    ring.run_command("cache", "create", "--independent", tree, "--max-size", "100%",
                     ).check_returncode()
    while not json.loads(ring.run_command("status", ring.url, "--json").stdout
                         )["cache_trees"][0]["evictions"]:
        ring.run_command("bench", f"http://127.0.0.1:{flooding_port}/cache", "--keep",
                         "--external-eviction", "--mix", "create=1", "--sizes", "40k",
                         "--clients", "8", "--duration", "1s")
    ratios = []
    for index in range(ROUND_COUNT):
        time.sleep(1.5)  # The evictor finishes the previous phase's work.
        idle_p99 = run_phase(ring, port, flooding_port, f"idle{index}", 0, duration)
        flood_p99 = run_phase(ring, port, flooding_port, f"flood{index}", FLOOD_CLIENT_COUNT,
                              duration)
        ratios.append(flood_p99 / idle_p99)
    return ratios


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("poolfs", help="the executable")
    parser.add_argument("--duration", type=float, default=4, help="of each phase, in seconds")
    options = parser.parse_args()
    ring = SessionRing(os.path.abspath(options.poolfs), 3, ("--size", "2G"))
    try:
        ratios = measure_ratios(ring, options.duration)
    finally:
        ring.remove_all()
    print("p99 ratios", *(f"{ratio:.2f}" for ratio in ratios))
    print(f"median ratio {statistics.median(ratios):.2f}")


if __name__ == "__main__":
    main()
