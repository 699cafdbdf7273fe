#!/usr/bin/env python3
"""The stores of a mapping must survive an outage in which no lock ends. An unrelated file, which
was locked and unlocked before the outage with flock() and fcntl(), is closed during it. With
--control it was never locked.
"""
import fcntl
import mmap
import os
import signal
import time

from harness.cluster import Cluster
from harness.files import read_file, write_file
from harness.mounts import is_mounted
from harness.network import find_port_pair
from harness.processes import pause_daemon
from harness.system_calls import get_errno_name, get_outcome
from harness.verdict import SetupError, get_binary, run_with_cluster
from harness.waiting import wait_or_fail, wait_until


def test_stores(cluster, is_control):
    pool, root = cluster.get_path("pool"), cluster.get_path("mount")
    cluster.run_command("mkfs", pool, "--size", "128M", "--temporary")
    url = cluster.start_memory_server(pool, find_port_pair())
    os.mkdir(root)
    cluster.start_daemon("mount", url, root, "--reconnect-timeout", "1s")
    wait_or_fail(lambda: is_mounted(root), 30, "the mount")
    write_file(f"{root}/database", b"old")
    write_file(f"{root}/unrelated", b"x")
    unrelated_descriptor = os.open(f"{root}/unrelated", os.O_RDONLY)
    if not is_control:
        fcntl.flock(unrelated_descriptor, fcntl.LOCK_SH)
        fcntl.flock(unrelated_descriptor, fcntl.LOCK_UN)
        fcntl.lockf(unrelated_descriptor, fcntl.LOCK_SH)
        fcntl.lockf(unrelated_descriptor, fcntl.LOCK_UN)
    descriptor = os.open(f"{root}/database", os.O_RDWR)
    mapping = mmap.mmap(descriptor, 3)
    mapping[:] = b"new"
    pause_daemon(cluster.server)
    if get_errno_name(mapping.flush) != "EIO":
        raise SetupError("msync has not failed")
    get_errno_name(os.close, unrelated_descriptor)
    time.sleep(2)
    cluster.server.send_signal(signal.SIGCONT)
    if wait_until(lambda: get_outcome(lambda: os.pread(descriptor, 3, 0)) == b"new", 10):
        return None
    return f"the store was discarded, and the file has {read_file(f'{root}/database')}"


run_with_cluster(lambda: Cluster(get_binary()), test_stores, 90)
