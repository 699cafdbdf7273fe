#!/usr/bin/env python3
"""A remote host's daemon is not root. Within a second, a process opens a directory, passes its
descriptor on and exits, a mount covers the path, and the server stops. The host must then refuse
the flock (LCK7). With --control, no mount covers the path.
"""
import os
import signal
import socket

from access_harness import (
    Cluster,
    check_call_result,
    is_lock_refused,
    libc,
    run_as_user,
    run_test,
    wait_until,
)

DAEMON_ID = 65534


def test_outage(binary, is_control):
    with Cluster(binary, mkfs_options=["--lease", "2s"], is_remote=True) as cluster:
        cluster.use_daemon_user(DAEMON_ID)
        mount = cluster.start_host("--reconnect-timeout", "never", has_listener=False).path
        sender, receiver = socket.socketpair()
        run_as_user(
            DAEMON_ID, lambda: socket.send_fds(sender, [b"x"], [os.open(mount, os.O_RDONLY)])
        )
        descriptor = socket.recv_fds(receiver, 1, 1)[1][0]
        if not is_control:
            check_call_result(libc.mount(b"cover", mount.encode(), b"tmpfs", 0, None))
        cluster.server.send_signal(signal.SIGSTOP)
        try:
            is_refused = wait_until(lambda: is_lock_refused(descriptor), 10)
        finally:
            cluster.server.send_signal(signal.SIGCONT)
        return [] if is_refused else ["the host has granted the flock for five leases"]


run_test(test_outage)
