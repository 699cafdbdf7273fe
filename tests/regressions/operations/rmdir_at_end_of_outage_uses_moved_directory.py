#!/usr/bin/env python3
"""Another host renames `output` to `archive` and creates a new `output/empty` before an outage.
Programs repeat rmdir("output/empty") until the server is back. Each successful call must remove
the new directory, not `archive/empty` (P2). With --control, the server keeps running."""
import multiprocessing
import os
import signal
import time

from harness.operator_cluster import run_test
from harness.waiting import wait_until

PROCESS_COUNT = 8
MAX_ROUND_COUNT = 6
CALL_TIMEOUT = 20


def repeat_rmdir(directory, failure_counts, index):
    deadline = time.monotonic() + CALL_TIMEOUT
    while time.monotonic() < deadline:
        try:
            os.rmdir(f"{directory}/output/empty")
            os._exit(0)
        except OSError:
            failure_counts[index] += 1
    os._exit(1)


def check_behaviour(fixture):
    pool = fixture.create_pool("pool")
    url, server = fixture.serve_pool(pool)
    first = fixture.mount_pool(url, "--reconnect-timeout", "1s")
    second = fixture.mount_pool(url, "--reconnect-timeout", "never")
    for round_index in range(MAX_ROUND_COUNT):
        names = [f"job{round_index}.{index}" for index in range(PROCESS_COUNT)]
        for name in names:
            os.makedirs(f"{first}/{name}/output/empty")
            os.rename(f"{second}/{name}/output", f"{second}/{name}/archive")
            os.makedirs(f"{second}/{name}/output/empty")
        if not fixture.is_control:
            server.send_signal(signal.SIGSTOP)
            os.waitpid(server.pid, os.WUNTRACED)
        failure_counts = multiprocessing.RawArray("q", PROCESS_COUNT)
        processes = [
            multiprocessing.get_context("fork").Process(
                target=repeat_rmdir, args=(f"{first}/{name}", failure_counts, index)
            )
            for index, name in enumerate(names)
        ]
        for process in processes:
            process.start()
        if not fixture.is_control and not wait_until(lambda: min(failure_counts) > 1, 20):
            raise RuntimeError("rmdir() does not fail in the outage")
        server.send_signal(signal.SIGCONT)
        for process in processes:
            process.join()
        if any(process.exitcode != 0 for process in processes):
            raise RuntimeError(f"an rmdir() has not succeeded within {CALL_TIMEOUT} s")
        wrong_results = {
            name: os.listdir(f"{second}/{name}/output")
            for name in names
            if not os.listdir(f"{second}/{name}/archive")
        }
        if wrong_results:
            return (
                f"round {round_index}: rmdir() of output/empty succeeded and removed"
                f" archive/empty; entries of output: {wrong_results}"
            )


run_test(check_behaviour)
