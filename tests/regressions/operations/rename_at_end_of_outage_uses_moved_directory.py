#!/usr/bin/env python3
"""Another host renames `output` to `archive` and creates a new `output` before an outage. Programs
repeat rename("staging/result", "output/result") until the server is back. Each successful call
must put its file into the new `output` (P2). With --control, the server keeps running."""
import multiprocessing
import os
import signal
import time

from harness.files import read_file, write_file
from harness.operator_cluster import run_test
from harness.waiting import wait_until

PROCESS_COUNT = 8
MAX_ROUND_COUNT = 10
CALL_TIMEOUT = 30


def repeat_rename(directory, failure_counts, index):
    deadline = time.monotonic() + CALL_TIMEOUT
    while time.monotonic() < deadline:
        try:
            os.rename(f"{directory}/staging/result", f"{directory}/output/result")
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
            os.makedirs(f"{first}/{name}/staging")
            os.mkdir(f"{first}/{name}/output")
            write_file(f"{first}/{name}/staging/result", b"new")
            write_file(f"{first}/{name}/output/result", b"archived")
            os.rename(f"{second}/{name}/output", f"{second}/{name}/archive")
            os.mkdir(f"{second}/{name}/output")
        if not fixture.is_control:
            server.send_signal(signal.SIGSTOP)
            os.waitpid(server.pid, os.WUNTRACED)
        failure_counts = multiprocessing.RawArray("q", PROCESS_COUNT)
        processes = [
            multiprocessing.get_context("fork").Process(
                target=repeat_rename, args=(f"{first}/{name}", failure_counts, index)
            )
            for index, name in enumerate(names)
        ]
        for process in processes:
            process.start()
        if not fixture.is_control and not wait_until(lambda: min(failure_counts) > 1, 20):
            raise RuntimeError("rename() does not fail in the outage")
        server.send_signal(signal.SIGCONT)
        for process in processes:
            process.join()
        if any(process.exitcode != 0 for process in processes):
            raise RuntimeError(f"a rename() has not succeeded within {CALL_TIMEOUT} s")
        wrong_results = {
            name: (os.listdir(f"{second}/{name}/output"), content)
            for name in names
            if (content := read_file(f"{second}/{name}/archive/result")) != b"archived"
        }
        if wrong_results:
            return (
                f"round {round_index}: rename() to output/result succeeded and replaced"
                f" archive/result; (entries of output, content of archive/result): {wrong_results}"
            )


run_test(check_behaviour)
