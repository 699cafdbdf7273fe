#!/usr/bin/env python3
"""A host that cannot take its mapping lock again after a fence must drop the mapping's pages.

A program loads from a reserved file. Its host is paused until the other host has fenced it.
The other host then loads from its own mapping, which takes the lock. Five seconds after the first
host has resumed, its program stores a byte, which the other host must see. With --expiry the
host only expires, and with --control it is not paused.
"""
import mmap
import os
import signal
import sys
import time

from harness.listener_cluster import ListenerCluster, run_test
from harness.system_calls import get_outcome
from harness.users import run_in_child
from harness.verdict import SetupError
from harness.waiting import wait_or_fail


def use_mappings(host, other_host, is_control):
    descriptor = os.open(f"{host.path}/file", os.O_CREAT | os.O_RDWR)
    os.posix_fallocate(descriptor, 0, 4096)
    mapping = mmap.mmap(descriptor, 0)
    assert mapping[0] == 0
    if not is_control:
        os.kill(host.process.pid, signal.SIGSTOP)
        state = "has expired" if "--expiry" in sys.argv else "recovered"
        wait_or_fail(lambda: state in other_host.read_log(), 40, f"the log line '{state}'")
    other_mapping = mmap.mmap(os.open(f"{other_host.path}/file", os.O_RDWR), 0)
    assert other_mapping[0] == 0
    os.kill(host.process.pid, signal.SIGCONT)
    time.sleep(5)
    mapping[1] = 2
    bugs = [] if other_mapping[1] == 2 else ["the other host misses the store of the resumed host"]
    if isinstance(outcome := get_outcome(mapping.flush), str):
        bugs.append(f"msync() gives {outcome}")
    return bugs


def test_mappings(binary, is_control):
    with ListenerCluster(binary, mkfs_options=("--lease", "1s"), is_remote=True) as cluster:
        hosts = cluster.start_host(), cluster.start_host()
        bugs = run_in_child(lambda: use_mappings(*hosts, is_control), timeout=80)
    if not isinstance(bugs, list):
        raise SetupError(f"the calls end with {bugs}")
    return bugs


run_test(test_mappings)
