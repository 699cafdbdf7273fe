#!/usr/bin/env python3
"""On a remote host with io_uring, a process closes many directories that another host has locked.
Meanwhile other processes open further ones. Each open() must succeed. The daemon and the processes
share one CPU. The transport is /dev/fuse with --control, or if the kernel lacks io_uring.
"""
import fcntl
import mmap
import os
import subprocess
import time

from harness.files import read_file
from harness.mount_cluster import run_test
from harness.system_calls import get_errno_name
from harness.verdict import SetupError
from harness.waiting import wait_or_fail

PARAMETER_PATH = "/sys/module/fuse/parameters/enable_uring"
CLOSED_DIRECTORY_COUNT, PROCESS_COUNT, DURATION = 40, 3, 15


def reopen_directory(path, inherited_descriptors, should_stop):
    for descriptor in inherited_descriptors:
        os.close(descriptor)
    while not should_stop[0]:
        if error_name := get_errno_name(lambda: os.close(os.open(path, os.O_RDONLY))):
            print(f"open() gives {error_name}")
            return 1
    return 0


def count_failed_processes(cluster, root):
    descriptors = [
        os.open(f"{root}/{PROCESS_COUNT + index}", os.O_RDONLY)
        for index in range(CLOSED_DIRECTORY_COUNT)
    ]
    should_stop = mmap.mmap(-1, 1)
    pids = [
        cluster.start_child(reopen_directory, f"{root}/{index}", descriptors, should_stop)
        for index in range(PROCESS_COUNT)
    ]
    time.sleep(0.05)
    os.closerange(descriptors[0], descriptors[-1] + 1)
    time.sleep(0.1)
    should_stop[0] = 1
    statuses = [cluster.wait_for_child(pid) for pid in pids]
    if not set(statuses) <= {0, 1}:
        raise SetupError(f"the processes ended with statuses {statuses}")
    return sum(statuses)


def test_close(cluster, is_control):
    (holder,) = cluster.start_hosts(1)
    for index in range(PROCESS_COUNT + CLOSED_DIRECTORY_COUNT):
        os.mkdir(f"{holder}/{index}")
        fcntl.flock(os.open(f"{holder}/{index}", os.O_RDONLY), fcntl.LOCK_EX)
    has_uring = os.path.exists(PARAMETER_PATH) and read_file(PARAMETER_PATH).strip() == b"Y"
    cluster.arguments.transport = "uring" if has_uring and not is_control else "dev"
    cpus, deadline, mount_count = sorted(os.sched_getaffinity(0)), time.monotonic() + DURATION, 0
    # A queue keeps the entries that it has added, so each round needs a new mount.
    while time.monotonic() < deadline:
        mount_count += 1
        # The daemon inherits this CPU.
        os.sched_setaffinity(0, {cpus[(os.getpid() + mount_count) % len(cpus)]})
        root = cluster.add_host()
        wait_or_fail(lambda: b"mounted" in read_file(f"{root}.log"), 30, "the start of all queues")
        if failure_count := count_failed_processes(cluster, root):
            return f"open() fails in {failure_count} processes on mount {mount_count}"
        subprocess.run(["umount", "--lazy", root], check=True, timeout=10)
        cluster.daemons[-1].wait(10)
    print(f"{mount_count} mounts over {cluster.arguments.transport}")
    return None


run_test(test_close, backend="tcp")
