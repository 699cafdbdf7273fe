#!/usr/bin/env python3
"""The memory server is stopped. While the daemon is paused, 16 requests on a directory arrive on
one CPU, and then one that needs no server. Expected: that one is answered once the daemon resumes.
The transport is io_uring if the kernel offers it. With --control, it is /dev/fuse.
"""
import errno
import os
import signal

from harness.files import read_file
from harness.mount_cluster import run_test
from harness.waiting import wait_or_fail
from handover_steps import wait_for_blocked_process, wait_for_exit

PARAMETER_PATH = "/sys/module/fuse/parameters/enable_uring"


def query_unsupported_attribute(descriptor):
    try:
        os.getxattr(descriptor, "security.capability")
    except OSError as error:
        return error.errno


def test_burst(cluster, is_control):
    has_uring = os.path.exists(PARAMETER_PATH) and read_file(PARAMETER_PATH).strip() == b"Y"
    cluster.arguments.transport = "uring" if has_uring and not is_control else "dev"
    (mount,) = cluster.start_hosts(1, mount_options=["--reconnect-timeout", "never"])
    wait_or_fail(lambda: b"mounted" in read_file(f"{mount}.log"), 30, "the start of all queues")
    descriptor = os.open(mount, os.O_RDONLY)
    os.sched_setaffinity(0, {max(os.sched_getaffinity(0))})
    cluster.server.send_signal(signal.SIGSTOP)
    cluster.pause_host(0)
    pids = [cluster.start_child(lambda: not os.fstat(descriptor)) for _ in range(16)]
    wait_for_blocked_process(pids[-1])
    pid = cluster.start_child(query_unsupported_attribute, descriptor)
    wait_for_blocked_process(pid)
    cluster.resume_host(0)
    status = wait_for_exit(cluster, pid, 30)
    cluster.server.send_signal(signal.SIGCONT)
    statuses = {wait_for_exit(cluster, pid, 20) for pid in pids}
    if status != errno.EOPNOTSUPP or statuses != {0}:
        return f"getxattr has the exit status {status} after 30 s, and fstat has {statuses}"


run_test(test_burst, backend="tcp")
