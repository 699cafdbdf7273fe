#!/usr/bin/env python3
"""A remote host's daemon has neither root nor user namespaces. A program closes its only descriptor
of the mount, and an unmount must then succeed. The daemon is paused, so that the unmount precedes
its handling of the close. With --control, the daemon has user namespaces.
"""
import os
import signal

from harness.access_cluster import AccessCluster
from harness.listener_cluster import run_test
from harness.system_calls import check_call_result, get_outcome, libc
from harness.users import deny_user_namespaces
from unmount_steps import DAEMON_ID, open_directory


def test_unmount(binary, is_control):
    with AccessCluster(binary, is_remote=True) as cluster:
        cluster.use_daemon_user(DAEMON_ID)
        if not is_control:
            deny_user_namespaces()
        host = cluster.start_host(has_listener=False)
        descriptor = open_directory(host.path)
        host.process.send_signal(signal.SIGSTOP)
        try:
            os.waitid(os.P_PID, host.process.pid, os.WSTOPPED)
            os.close(descriptor)
            error = get_outcome(lambda: check_call_result(libc.umount(host.path.encode())))
        finally:
            host.process.send_signal(signal.SIGCONT)
        return [f"umount gives {error}"] if error else []


run_test(test_unmount)
