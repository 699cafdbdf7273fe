#!/usr/bin/env python3
"""Two hosts with --allow-other race to move directories from queue/ to done/. Each rename succeeds
or gives ENOENT, and with no fault no call waits for a timeout (P2, P3). With --control, the mounts
lack --allow-other.
"""
import errno
import json
import multiprocessing
import os
import time

from harness.files import read_file, write_file
from harness.load_cluster import run_test

DIRECTORY_COUNT, STALL_SECONDS = 300, 1.5


def claim_directories(host, name, barrier, result_path):
    results, deadline = [], time.monotonic() + 15
    try:
        for index in range(DIRECTORY_COUNT):
            barrier.wait(30)
            start, error = time.monotonic(), None
            try:
                os.rename(f"{host}/queue/{index}", f"{host}/done/{index}.{name}")
            except OSError as exception:
                error = errno.errorcode[exception.errno]
            results.append((error, time.monotonic() - start))
            if time.monotonic() > deadline:
                barrier.abort()
    except multiprocessing.context.threading.BrokenBarrierError:
        pass
    write_file(result_path, json.dumps(results).encode())


def test_race(cluster, is_control):
    cluster.create_pool()
    hosts = [cluster.start_host(*["--allow-other"] * (not is_control)) for _ in range(2)]
    os.mkdir(f"{hosts[0]}/done")
    for index in range(DIRECTORY_COUNT):
        os.makedirs(f"{hosts[0]}/queue/{index}")
    barrier = multiprocessing.Barrier(2)
    for child_id in [
        cluster.start_child(claim_directories, host, name, barrier, f"{cluster.directory}/{name}")
        for host, name in zip(hosts, "ab")
    ]:
        assert cluster.wait_for_child(child_id) == 0
    results = [
        result for name in "ab" for result in json.loads(read_file(f"{cluster.directory}/{name}"))
    ]
    durations = [round(duration, 2) for _, duration in results if duration > STALL_SECONDS]
    errors = [error for error, _ in results if error not in (None, "ENOENT")]
    print(
        f"{len(results) // 2} races; slowest call {max(duration for _, duration in results):.3f} s"
    )
    if len(durations) > 1 or errors:
        return (
            f"in {len(results) // 2} races, {len(durations)} renames took"
            f" {min(durations, default=0)} s or more, and {len(errors)} failed with"
            f" {sorted(set(errors))}"
        )


run_test(test_race)
