#!/usr/bin/env python3
"""The count of a short `writev` must equal the bytes that it has appended, also beside `fence`.

Programs append 300 small buffers to files of their own, and continue after each short count,
while their host is fenced repeatedly. If no call fails, a file must have exactly those bytes.
With --control nothing is fenced.
"""
import os
import time

from harness.listener_cluster import ListenerCluster, run_test

BUFFER_COUNT, BUFFER_SIZE = 300, 1000
CONTENT_SIZE = BUFFER_COUNT * BUFFER_SIZE
PROGRAM_COUNT, DURATION = 4, 45


def append_buffers(path, end_time):
    buffers = [bytes(BUFFER_SIZE) for _ in range(BUFFER_COUNT)]
    while time.monotonic() < end_time:
        try:
            with open(path, "ab", buffering=0) as file:
                file.truncate(0)
                for round_count in range(1, 21):
                    counts = [os.writev(file.fileno(), buffers)]
                    if counts[0] < CONTENT_SIZE:
                        counts.append(file.write(bytes(CONTENT_SIZE - counts[0])))
                        break
            excess = os.stat(path).st_size - round_count * CONTENT_SIZE
        except OSError:
            continue
        if excess:
            print(f"the calls return {counts}, and store {excess} further bytes")
            return 1
    return 0


def test_append(binary, is_control):
    with ListenerCluster(binary, is_remote=True) as cluster:
        host = cluster.start_host()
        end_time = time.monotonic() + DURATION
        pids = [
            cluster.start_child(append_buffers, f"{host.path}/log{index}", end_time)
            for index in range(PROGRAM_COUNT)
        ]
        while not is_control and time.monotonic() < end_time:
            time.sleep(0.1)
            for record in cluster.get_status()["hosts"]:
                if record["state"] == "live":
                    cluster.run_command("fence", cluster.pool, record["index"], check=False)
        count = [cluster.wait_for_child(pid) for pid in pids].count(1)
    return [f"{count} of {PROGRAM_COUNT} files have duplicate bytes"] if count else []


run_test(test_append, timeout=95)
