#!/usr/bin/env python3
"""Another host removes some directories, and the memory server is stopped. The daemon gets SIGTERM
while `unlink` and `mkdir` of those names wait. Expected: each fails, but not with EISDIR or EEXIST.
With --control, the server resumes instead.
"""
import os
import signal

from harness.mount_cluster import run_test
from harness.system_calls import get_errno_name
from harness.verdict import SetupError
from handover_steps import wait_for_blocked_process, wait_for_exit

CALLS = (os.unlink, os.mkdir) * 4


def is_answer_for_directory(call, path):
    return get_errno_name(call, path) in ("EISDIR", "EEXIST")


def test_termination(cluster, is_control):
    first, second = cluster.start_hosts(2, mount_options=["--reconnect-timeout", "never"])
    # Each call takes the lock of its parent.
    names = [f"{index}/directory" for index in range(len(CALLS))]
    parents = []
    for name in names:
        os.makedirs(f"{first}/{name}")
        parents.append(os.open(os.path.dirname(f"{first}/{name}"), os.O_PATH))
        os.rmdir(f"{second}/{name}")
    cluster.server.send_signal(signal.SIGSTOP)
    os.waitpid(cluster.server.pid, os.WUNTRACED)
    pids = [
        cluster.start_child(is_answer_for_directory, call, f"/proc/self/fd/{parent}/directory")
        for call, parent in zip(CALLS, parents)
    ]
    for pid in pids:
        wait_for_blocked_process(pid)
    if is_control:
        cluster.server.send_signal(signal.SIGCONT)
    else:
        cluster.daemons[0].terminate()
    statuses = [wait_for_exit(cluster, pid, 40) for pid in pids]
    if not set(statuses) <= {0, 1}:
        raise SetupError(f"the calls have the exit statuses {statuses}")
    if any(statuses):
        return f"{sum(statuses)} of {len(CALLS)} calls answered as if their directory existed"


run_test(test_termination, backend="tcp")
