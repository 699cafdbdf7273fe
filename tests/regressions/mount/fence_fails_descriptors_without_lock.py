#!/usr/bin/env python3
"""A descriptor that holds no lock must keep working after its host was fenced and has rejoined.

A program locks and unlocks a file, and has an idle SQLite connection. It also has unsaved stores in
two mappings, of which one file was locked earlier. Then its host is paused for over ten leases, so
that another host fences it. With --control the host only expires.
"""
import fcntl
import mmap
import os
import signal
import sqlite3
import time

from harness.files import read_file
from harness.listener_cluster import ListenerCluster, run_test
from harness.system_calls import get_outcome
from harness.waiting import wait_or_fail


def store_into_mapping(path, should_lock):
    descriptor = os.open(path, os.O_CREAT | os.O_RDWR)
    os.ftruncate(descriptor, 1)
    if should_lock:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        fcntl.flock(descriptor, fcntl.LOCK_UN)
    mapping = mmap.mmap(descriptor, 0)
    mapping[0] = 1
    return mapping


def test_descriptors(binary, is_control):
    bugs = []
    with ListenerCluster(binary, mkfs_options=("--lease", "1s"), is_remote=True) as cluster:
        host, other_host = cluster.start_host(), cluster.start_host()
        descriptor = os.open(f"{host.path}/file", os.O_CREAT | os.O_RDWR)
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        os.write(descriptor, b"content")
        fcntl.flock(descriptor, fcntl.LOCK_UN)
        database = sqlite3.connect(f"{host.path}/database")
        database.execute("CREATE TABLE results(name)")
        database.commit()
        mappings = {
            name: store_into_mapping(f"{host.path}/{name}", name == "unlocked")
            for name in ("unlocked", "never-locked")
        }
        host.process.send_signal(signal.SIGSTOP)
        state = "has expired" if is_control else "recovered"
        wait_or_fail(lambda: state in other_host.read_log(), 40, f"the log line '{state}'")
        host.process.send_signal(signal.SIGCONT)
        time.sleep(3)
        os.stat(f"{host.path}/file")
        for name, mapping in mappings.items():
            outcome = get_outcome(mapping.flush)
            if read_file(f"{other_host.path}/{name}") != b"\1":
                bugs.append(f"the store into the {name} file is lost, and msync() gives {outcome}")
        calls = {
            "read": lambda: os.pread(descriptor, 7, 0),
            "write": lambda: os.pwrite(descriptor, b"C", 0),
            "flock": lambda: fcntl.flock(descriptor, fcntl.LOCK_EX),
        }
        for name, call in calls.items():
            if isinstance(outcome := get_outcome(call), str):
                bugs.append(f"{name} gives {outcome}")
        try:
            database.execute("SELECT * FROM results").fetchall()
        except sqlite3.OperationalError as error:
            bugs.append(f"SQLite gives '{error}'")
        database.close()
        get_outcome(lambda: os.close(descriptor))
    return bugs


run_test(test_descriptors)
