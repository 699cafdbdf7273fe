#!/usr/bin/env python3
"""A remote host's daemon is not root. A process that it may not trace removes its working
directory, and then opens it. /proc/self/cwd must keep the directory's name. With --control, the
directory is not opened.
"""
import os

from harness.access_cluster import AccessCluster
from harness.listener_cluster import run_test
from harness.system_calls import libc
from harness.users import run_as_user

DAEMON_ID = 65534
PR_SET_DUMPABLE = 4


def read_link_after_removal(path, should_open):
    libc.prctl(PR_SET_DUMPABLE, 0, 0, 0, 0)
    os.mkdir(path)
    os.chdir(path)
    os.rmdir(path)
    if should_open:
        os.open(".", os.O_RDONLY)
    return os.readlink("/proc/self/cwd")


def test_name(binary, is_control):
    with AccessCluster(binary, is_remote=True) as cluster:
        os.chmod(cluster.start_host(has_listener=False).path, 0o777)
        cluster.use_daemon_user(DAEMON_ID)
        path = cluster.start_host(has_listener=False).path + "/job"
        link = run_as_user(DAEMON_ID, lambda: read_link_after_removal(path, not is_control))
        return [] if link == f"{path} (deleted)" else [f"/proc/self/cwd is {link!r}"]


run_test(test_name)
