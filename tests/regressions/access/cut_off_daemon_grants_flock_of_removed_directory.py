#!/usr/bin/env python3
"""A remote host's daemon is not root. A process that it may not trace removes its working
directory, which a second host has open, and then opens it. The open must succeed, and change
neither ".." nor the error of getcwd(). Once the server stops, the host must refuse the flock. With
--control, the directory is not removed.
"""
import os
import socket

from harness.access_cluster import AccessCluster
from harness.listener_cluster import run_test
from harness.locks import check_lock_in_outage, is_lock_refused
from harness.system_calls import get_outcome, libc
from harness.users import run_as_user
from harness.waiting import wait_until

DAEMON_ID = 65534
PR_SET_DUMPABLE = 4


def open_working_directory(path, sender, is_control):
    libc.prctl(PR_SET_DUMPABLE, 0, 0, 0, 0)
    os.chdir(path)
    if not is_control:
        os.rmdir(path)
    socket.send_fds(sender, [b"x"], [os.open(".", os.O_RDONLY)])
    return get_outcome(os.getcwd), os.stat("..").st_ino


def test_outage(binary, is_control):
    with AccessCluster(binary, mkfs_options=["--lease", "2s"], is_remote=True) as cluster:
        options = ("--reconnect-timeout", "never")
        root_mount = cluster.start_host(*options, has_listener=False).path
        os.makedirs(f"{root_mount}/parent/child")
        os.chmod(f"{root_mount}/parent", 0o777)
        root_descriptor = os.open(f"{root_mount}/parent/child", os.O_RDONLY)
        cluster.use_daemon_user(DAEMON_ID)
        mount = cluster.start_host(*options, has_listener=False).path
        path = f"{mount}/parent/child"
        sender, receiver = socket.socketpair()
        outcome = run_as_user(DAEMON_ID, lambda: open_working_directory(path, sender, is_control))
        parent_inode = os.stat(f"{root_mount}/parent").st_ino
        expected_outcome = (path if is_control else "ENOENT", parent_inode)
        if outcome != expected_outcome:
            return [f"the open, getcwd() and '..' give {outcome}, expected {expected_outcome}"]
        descriptor = socket.recv_fds(receiver, 1, 1)[1][0]
        os.close(root_descriptor)
        if not wait_until(lambda: not is_lock_refused(descriptor), 30):
            return ["the host refuses the flock before the outage"]
        return check_lock_in_outage(cluster, descriptor)


run_test(test_outage)
