#!/usr/bin/env python3
"""A remote host's daemon is not root. Within a second, a process opens a directory, passes its
descriptor on and exits, a mount covers the path, and the server stops. The host must then refuse
the flock. With --control, no mount covers the path.
"""
import os
import socket

from harness.access_cluster import AccessCluster
from harness.listener_cluster import run_test
from harness.locks import check_lock_in_outage
from harness.system_calls import check_call_result, libc
from harness.users import run_as_user

DAEMON_ID = 65534


def test_outage(binary, is_control):
    with AccessCluster(binary, mkfs_options=["--lease", "2s"], is_remote=True) as cluster:
        cluster.use_daemon_user(DAEMON_ID)
        mount = cluster.start_host("--reconnect-timeout", "never", has_listener=False).path
        sender, receiver = socket.socketpair()
        run_as_user(
            DAEMON_ID, lambda: socket.send_fds(sender, [b"x"], [os.open(mount, os.O_RDONLY)])
        )
        descriptor = socket.recv_fds(receiver, 1, 1)[1][0]
        if not is_control:
            check_call_result(libc.mount(b"cover", mount.encode(), b"tmpfs", 0, None))
        return check_lock_in_outage(cluster, descriptor)


run_test(test_outage)
