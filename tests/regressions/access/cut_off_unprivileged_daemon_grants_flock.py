#!/usr/bin/env python3
"""Remote daemons that are not root have had a directory open for a while. Then its path changes as
in CASES, and the server stops. A host that maps the pool takes each flock. The remote hosts must
refuse it. With --control, the paths do not change.
"""
import contextlib
import fcntl
import glob
import os
import signal
import socket
import stat
import time

from harness.access_cluster import AccessCluster
from harness.listener_cluster import run_test
from harness.locks import is_lock_refused
from harness.system_calls import check_call_result, libc
from harness.users import run_as_user
from harness.waiting import wait_until

DAEMON_ID, MNT_DETACH = 65534, 2
CASES = ("renamed", "parent_renamed", "removed", "covered", "detached", "unreadable")


def has_descriptor(host):
    """A descriptor with O_PATH only precedes the one that can take a lock."""
    for link in glob.glob(f"/proc/{host.process.pid}/task/*/fd/*"):
        with contextlib.suppress(OSError):
            if os.readlink(link).endswith("/a/b") and os.lstat(link).st_mode & stat.S_IRUSR:
                return True


def open_directory(path):
    """The opener exits, as the parent of a background job does."""
    child_socket, parent_socket = socket.socketpair()

    def send_descriptor():
        socket.send_fds(child_socket, [b"x"], [os.open(path, os.O_RDONLY)])

    run_as_user(DAEMON_ID, send_descriptor)
    return socket.recv_fds(parent_socket, 1, 1)[1][0]


def change_path(case, mount, other):
    if case in ("renamed", "parent_renamed"):
        source = f"{case}/a/b" if case == "renamed" else f"{case}/a"
        os.rename(f"{other}/{source}", f"{other}/{source}.old")
        run_as_user(DAEMON_ID, lambda: os.path.exists(f"{mount}/{source}"))
    elif case == "removed":
        run_as_user(DAEMON_ID, lambda: os.rmdir(f"{mount}/{case}/a/b"))
    elif case == "covered":
        check_call_result(libc.mount(b"cover", mount.encode(), b"tmpfs", 0, None))
    elif case == "detached":
        check_call_result(libc.umount2(mount.encode(), MNT_DETACH))
    else:
        os.chmod(f"{other}/{case}/a/b", 0o300)


def test_outage(binary, is_control):
    with AccessCluster(binary, mkfs_options=["--lease", "2s"], is_remote=True) as cluster:
        url, cluster.pool = cluster.pool, cluster.pool_file
        other = cluster.start_host("--allow-other", has_listener=False).path
        cluster.pool = url
        os.chmod(other, 0o777)
        cluster.use_daemon_user(DAEMON_ID)
        hosts = {}
        for case in CASES:
            options = ["--default-permissions"] if case == "unreadable" else []
            hosts[case] = cluster.start_host(
                *options, "--reconnect-timeout", "never", has_listener=False
            )
            run_as_user(DAEMON_ID, lambda: os.makedirs(f"{other}/{case}/a/b"))
        paths = {case: os.open(f"{other}/{case}/a/b", os.O_PATH) for case in CASES}
        descriptors = {case: open_directory(f"{hosts[case].path}/{case}/a/b") for case in CASES}
        wait_until(lambda: all(map(has_descriptor, hosts.values())), 30)
        for case in () if is_control else CASES:
            change_path(case, hosts[case].path, other)
        time.sleep(3)
        cluster.server.send_signal(signal.SIGSTOP)
        try:
            # The first lock waits until the remote hosts have expired. From then on, only an open
            # descriptor of this host keeps the removed directory from being freed.
            holders = [os.open(f"/proc/self/fd/{paths[case]}", os.O_RDONLY) for case in CASES]
            for holder in holders:
                fcntl.flock(holder, fcntl.LOCK_EX)
            wait_until(lambda: all(map(is_lock_refused, descriptors.values())), 30)
            cases = [case for case in CASES if not is_lock_refused(descriptors[case])]
        finally:
            cluster.server.send_signal(signal.SIGCONT)
        return [f"two hosts hold the exclusive flock in the cases {cases}"] if cases else []


run_test(test_outage, 280)
