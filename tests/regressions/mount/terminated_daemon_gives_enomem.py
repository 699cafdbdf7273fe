#!/usr/bin/env python3
"""A remote daemon gets SIGTERM while calls resolve paths through directories that it knows. In the
first round they wait for a stopped server, and in the others the server is running. Each call must
fail with an error that docs/guarantees.md lists for a daemon that ends. With --control, the daemon
gets SIGKILL.
"""
import collections
import errno
import mmap
import os
import signal

from harness.mount_cluster import run_test
from harness.waiting import wait_or_fail
from handover_steps import wait_for_blocked_process, wait_for_exit

DOCUMENTED_ERRORS = {"ENOTCONN", "ECONNABORTED", "EIO", "ECANCELED", "EINTR"}
ROUND_COUNT = 10
CALLS = (
    lambda root: os.close(os.open("output/file", os.O_WRONLY | os.O_CREAT, dir_fd=root)),
    lambda root: os.stat("output/tree", dir_fd=root),
    lambda root: os.close(os.open("output", os.O_PATH, dir_fd=root)),
)


def repeat_until_error(call_index, root, success_flags):
    try:
        while True:
            CALLS[call_index](root)
            success_flags[call_index] = 1
    except OSError as error:
        return error.errno


def test_termination(cluster, is_control):
    cluster.start_hosts(0)
    error_counts = collections.Counter()
    for index in range(ROUND_COUNT):
        mount_point = cluster.add_host(["--reconnect-timeout", "never"])
        os.makedirs(f"{mount_point}/output/tree", exist_ok=True)
        root = os.open(mount_point, os.O_PATH)
        if index == 0:
            cluster.server.send_signal(signal.SIGSTOP)
            os.waitpid(cluster.server.pid, os.WUNTRACED)
        success_flags = mmap.mmap(-1, len(CALLS))
        pids = [
            cluster.start_child(repeat_until_error, call_index, root, success_flags)
            for call_index in range(len(CALLS))
        ]
        os.close(root)
        if index == 0:
            for pid in pids:
                wait_for_blocked_process(pid)
        else:
            wait_or_fail(lambda: all(success_flags[:]), 30, "the first call of each process")
        cluster.daemons[index].send_signal(signal.SIGKILL if is_control else signal.SIGTERM)
        error_counts.update(errno.errorcode[wait_for_exit(cluster, pid, 40)] for pid in pids)
        cluster.server.send_signal(signal.SIGCONT)
    if not set(error_counts) <= DOCUMENTED_ERRORS:
        return f"the calls ended with {dict(error_counts)}"
    return None


run_test(test_termination, backend="tcp")
