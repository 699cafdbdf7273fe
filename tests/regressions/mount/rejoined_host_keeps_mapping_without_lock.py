#!/usr/bin/env python3
"""After a fenced host has rejoined, its writable mappings must be coherent again.

A program maps a file, and saves its stores. Its host is paused for over ten leases, so that the
other host fences it. Ten seconds after it has resumed, the program and one on the other host store
into their mappings. Each must see the other's store, and msync() must save both. With --control the
host only expires.
"""
import mmap
import os
import signal
import time

from harness.listener_cluster import ListenerCluster, run_test
from harness.system_calls import get_outcome
from harness.users import run_in_child
from harness.verdict import SetupError
from harness.waiting import wait_or_fail


def map_file(path):
    descriptor = os.open(path, os.O_CREAT | os.O_RDWR)
    if os.fstat(descriptor).st_size == 0:
        os.ftruncate(descriptor, 4096)
    return mmap.mmap(descriptor, 0)


def use_mappings(host, other_host, is_control):
    mapping = map_file(f"{host.path}/file")
    mapping[0] = 1
    mapping.flush()
    os.kill(host.process.pid, signal.SIGSTOP)
    state = "has expired" if is_control else "recovered"
    wait_or_fail(lambda: state in other_host.read_log(), 40, f"the log line '{state}'")
    os.kill(host.process.pid, signal.SIGCONT)
    time.sleep(10)
    bugs = []
    mapping[1] = 2
    other_mapping = map_file(f"{other_host.path}/file")
    if other_mapping[1] != 2:
        bugs.append("the other host misses the store of the resumed host")
    other_mapping[2] = 3
    if mapping[2] != 3:
        bugs.append("the resumed host misses the store of the other host")
    outcome = get_outcome(mapping.flush)
    other_mapping.flush()
    with open(f"{other_host.path}/file", "rb") as file:
        content = list(file.read(3))
    if content != [1, 2, 3]:
        bugs.append(f"the file has {content} instead of [1, 2, 3], and msync() gives {outcome}")
    return bugs


def test_mappings(binary, is_control):
    with ListenerCluster(binary, mkfs_options=("--lease", "1s"), is_remote=True) as cluster:
        hosts = cluster.start_host(), cluster.start_host()
        bugs = run_in_child(lambda: use_mappings(*hosts, is_control), timeout=80)
    if not isinstance(bugs, list):
        raise SetupError(f"the calls end with {bugs}")
    return bugs


run_test(test_mappings)
