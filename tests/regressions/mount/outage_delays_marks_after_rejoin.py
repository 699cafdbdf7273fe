#!/usr/bin/env python3
"""A host that was fenced in a network outage must protect its programs soon after its rejoin.

The manual promises about a second. A host runs a program, and is cut off for over ten leases, so
that the other host fences it. Five seconds after it serves calls again, the other host must get
ETXTBSY when it overwrites the program. With --control the host only expires.
"""
import os
import shutil
import time

from harness.listener_cluster import ListenerCluster, run_test
from harness.proxy import PausableProxy
from harness.system_calls import get_outcome
from harness.waiting import wait_or_fail


def overwrite_file(path):
    with open(path, "r+b", buffering=0) as file:
        return file.write(b"\x7f")


def test_marks(binary, is_control):
    with ListenerCluster(binary, mkfs_options=("--lease", "1s"), is_remote=True) as cluster:
        proxy = PausableProxy(cluster.server_port)
        host, other_host = cluster.start_host(pool=proxy.url), cluster.start_host()
        shutil.copy("/bin/sleep", f"{host.path}/sleep")
        program = cluster.start_program([f"{host.path}/sleep", "80"])
        time.sleep(1)
        proxy.is_forwarding.clear()
        state = "has expired" if is_control else "recovered"
        wait_or_fail(lambda: state in other_host.read_log(), 40, f"the log line '{state}'")
        proxy.is_forwarding.set()
        wait_or_fail(
            lambda: get_outcome(lambda: os.mkdir(f"{host.path}/probe")) is None, 20, "the rejoin"
        )
        start_time = time.monotonic()
        delay = 0
        while delay < 20 and get_outcome(lambda: overwrite_file(f"{other_host.path}/sleep")) == 1:
            delay = time.monotonic() - start_time
            time.sleep(0.2)
        assert program.poll() is None
        program.kill()
        program.wait()
    description = f"the other host can overwrite the program for {delay:.1f} s after the rejoin"
    print(description)
    return [description] if delay > 5 else []


run_test(test_marks, timeout=95)
