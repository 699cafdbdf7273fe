"""Runs a case on two hosts whose daemons are not root, and have --default-permissions. With
--control, they lack that option.
"""
import os
import signal

from harness.access_cluster import AccessCluster
from harness.users import run_as_user
from harness.waiting import wait_until

DAEMON_ID = 65534


def does_call_succeed(function, timeout):
    """Calls `function` in a child process. It succeeds by returning a false value."""
    if (pid := os.fork()) == 0:
        status = 99
        try:
            status = int(bool(function()))
        finally:
            os._exit(status)
    wait_until(lambda: os.waitid(os.P_PID, pid, os.WEXITED | os.WNOHANG | os.WNOWAIT), timeout)
    os.kill(pid, signal.SIGKILL)
    return os.waitpid(pid, 0)[1] == 0


def check_case(case, binary, is_control):
    """`case(first, second)` gets the mount points, and returns True if its call has succeeded."""
    with AccessCluster(binary) as cluster:
        os.chmod(cluster.start_host(has_listener=False).path, 0o777)
        cluster.use_daemon_user(DAEMON_ID)
        options = [] if is_control else ["--default-permissions"]
        paths = [cluster.start_host(*options, has_listener=False).path for _ in range(2)]
        result = run_as_user(DAEMON_ID, lambda: case(*paths), timeout=80)
        return [] if result is True else [f"{case.__name__} has the result {result}"]
