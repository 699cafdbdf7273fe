#!/usr/bin/env python3
"""Killing one job must neither break nor leak the locks of other jobs on its mount.

A mount's links to four partitions get a round trip of 0.8 s. Jobs that publish files by rename are
killed one after another, as by their timeouts. Another program holds a flock meanwhile. When the
links are fast again, it must still hold the lock, and its close() must release it. With
--control no job is killed while the links are slow.
"""
import errno
import fcntl
import itertools
import os
import signal
import time

from harness.cluster import Cluster
from harness.mounts import is_mounted
from harness.network import find_free_port
from harness.proxy import DelayProxy
from harness.system_calls import get_outcome
from harness.verdict import get_binary, run_with_cluster
from harness.waiting import wait_or_fail, wait_until

PARTITION_COUNT = 4
JOB_COUNT = 20
MAX_ROUND_COUNT = 8


def mount_pool(cluster, name, ports):
    path = cluster.get_path(name)
    os.mkdir(path)
    cluster.start_daemon(name, "tcp://" + ",".join(f"127.0.0.1:{port}" for port in ports), path)
    wait_or_fail(lambda: is_mounted(path), 20, f"the mount {name}")
    return path


def rename_files(directory, lock_descriptor):
    os.close(lock_descriptor)
    descriptor = os.open(directory, os.O_PATH)
    name = f"{os.getpid()}-start"
    os.close(os.open(name, os.O_CREAT | os.O_WRONLY, dir_fd=descriptor))
    for index in itertools.count():
        new_name = f"{os.getpid()}-{index}"
        os.rename(name, new_name, src_dir_fd=descriptor, dst_dir_fd=descriptor)
        name = new_name


def try_lock(path):
    with open(path) as file:
        try:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except OSError as error:
            if error.errno != errno.EAGAIN:
                raise
            return False
    return True


def run_round(cluster, mount, lock_descriptor, is_control):
    directories = [f"{mount}/cache/{index}" for index in range(JOB_COUNT)]
    jobs = [cluster.start_child(rename_files, path, lock_descriptor) for path in directories]
    time.sleep(0.5)
    DelayProxy.delay_seconds = 0.4
    for pid in jobs:
        time.sleep(0.27)
        if not is_control:
            os.kill(pid, signal.SIGKILL)
    time.sleep(1.5)
    DelayProxy.delay_seconds = 0.002
    time.sleep(1)
    for pid in jobs:
        cluster.kill_child(pid)


def test_locks(cluster, is_control):
    pool = cluster.get_path("pool")
    options = ("--size", "1G", "--max-hosts", "8", "--partitions", PARTITION_COUNT)
    cluster.run_command("mkfs", pool, "--temporary", *options)
    ports = []
    for index in range(PARTITION_COUNT):
        ports.append(find_free_port())
        cluster.start_memory_server(f"{pool}{index or ''}", ports[-1])
    proxies = [DelayProxy(port) for port in ports]
    mount = mount_pool(cluster, "slow", [proxy.listener.getsockname()[1] for proxy in proxies])
    other_mount = mount_pool(cluster, "other", ports)
    cluster.run_command("cache", "create", f"{other_mount}/cache")
    for index in range(JOB_COUNT):
        os.mkdir(f"{other_mount}/cache/{index}")
    descriptor = os.open(f"{mount}/lock", os.O_CREAT | os.O_RDWR)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    bugs = []
    for round_index in range(MAX_ROUND_COUNT):
        run_round(cluster, mount, descriptor, is_control)
        outcome = get_outcome(lambda: os.write(descriptor, b"x"))
        if outcome != 1:
            bugs.append(f"after round {round_index + 1}, the lock holder's write gives {outcome}")
            break
    if wait_until(lambda: try_lock(f"{other_mount}/lock"), 2, interval=0.2):
        bugs.append("another host gets the lock while its holder is running")
    get_outcome(lambda: os.close(descriptor))
    if not wait_until(lambda: try_lock(f"{other_mount}/lock"), 10, interval=0.2):
        bugs.append("another host cannot take the lock 10 s after its holder has closed it")
    print(cluster.read_log("slow"), end="")
    return bugs


run_with_cluster(lambda: Cluster(get_binary()), test_locks, 95)
