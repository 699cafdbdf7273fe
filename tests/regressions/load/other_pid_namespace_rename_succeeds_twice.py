#!/usr/bin/env python3
"""Of two hosts that rename one source to one target, exactly one succeeds, also for callers
outside the daemon's PID namespace.

Another process of each host looks up an unrelated name.
"""
import multiprocessing
import os
import time

from harness.files import write_file
from harness.load_cluster import run_test
from pid_namespace_steps import start_hosts


def claim_job(host):
    try:
        os.rename(f"{host}/job", f"{host}/job.claimed")
        return 1
    except FileNotFoundError:
        return 0


def test(cluster, is_control):
    first, second = start_hosts(cluster, is_control)
    os.mkdir(f"{first}/queue")
    write_file(f"{first}/unrelated", b"")
    parent_connection, child_connection = multiprocessing.Pipe()

    def poll_status(host):
        while True:
            os.stat(f"{host}/unrelated")

    def claim_jobs():
        while child_connection.recv():
            child_connection.send(claim_job(f"{second}/queue"))

    for host in (first, second):
        cluster.start_child(poll_status, host)
    cluster.start_child(claim_jobs)
    deadline, round_count = time.monotonic() + 5, 0
    while time.monotonic() < deadline:
        write_file(f"{first}/queue/job", b"")
        round_count += 1
        parent_connection.send(True)
        if (success_count := claim_job(f"{first}/queue") + parent_connection.recv()) != 1:
            return f"{success_count} renames of one source succeeded in round {round_count}"
        os.unlink(f"{first}/queue/job.claimed")
    return None


run_test(test)
