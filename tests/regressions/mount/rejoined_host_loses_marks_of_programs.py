#!/usr/bin/env python3
"""After a fenced host has rejoined, its running and half-written programs must be protected again.

One host runs a program, and writes another. It is paused for over ten leases, so that the other
host fences it, and then resumes and continues to write. The other host must get ETXTBSY when it
overwrites the first program or starts the second. With --control the host only expires.
"""
import os
import shutil
import signal
import subprocess
import time

from harness.listener_cluster import ListenerCluster, run_test
from harness.system_calls import get_outcome
from harness.waiting import wait_or_fail


def overwrite_file(path):
    with open(path, "r+b", buffering=0) as file:
        return file.write(b"x")


def test_marks(binary, is_control):
    with ListenerCluster(binary, mkfs_options=("--lease", "1s"), is_remote=True) as cluster:
        host, other_host = cluster.start_host(), cluster.start_host()
        shutil.copy("/bin/sleep", f"{host.path}/sleep")
        program = cluster.start_program([f"{host.path}/sleep", "80"])
        descriptor = os.open(f"{host.path}/script", os.O_CREAT | os.O_WRONLY, 0o755)
        os.write(descriptor, b"#!/bin/sh\n")
        time.sleep(0.5)
        host.process.send_signal(signal.SIGSTOP)
        state = "has expired" if is_control else "recovered"
        wait_or_fail(lambda: state in other_host.read_log(), 40, f"the log line '{state}'")
        host.process.send_signal(signal.SIGCONT)
        time.sleep(4)
        os.write(descriptor, b"echo half\n")
        assert program.poll() is None
        outcomes = {
            "overwriting a running program": get_outcome(
                lambda: overwrite_file(f"{other_host.path}/sleep")
            ),
            "starting a half-written program": get_outcome(
                lambda: subprocess.check_output([f"{other_host.path}/script"], timeout=20)
            ),
        }
        program.kill()
        program.wait()
        os.close(descriptor)
    return [f"{name} succeeds" for name, outcome in outcomes.items() if outcome != "ETXTBSY"]


run_test(test_marks)
