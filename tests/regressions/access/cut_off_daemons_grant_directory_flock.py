#!/usr/bin/env python3
"""Remote hosts with several kinds of daemon open directories, and at once lose their server beyond
the lease. Each host must then refuse the flock of each directory, and grant it after the outage.
With --control, there is no outage.
"""
import fcntl
import os
import signal
import socket

from harness.access_cluster import AccessCluster
from harness.listener_cluster import run_test
from harness.system_calls import get_outcome
from harness.users import run_as_user, switch_user
from harness.waiting import wait_until

DAEMON_ID, TIMEOUT = 65534, 40
DAEMONS = {
    "root": (None, ["--allow-other"]),
    "user": (DAEMON_ID, []),
    "user_with_kernel_permissions": (DAEMON_ID, ["--default-permissions"]),
}
# Only the opener of "removed" stays alive. A program holds "locked" when the outage begins.
CASES = ("plain", "renamed", "removed", "locked")


def try_lock(descriptor):
    return get_outcome(lambda: fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)) is None


def is_lock_refused(descriptor):
    if not try_lock(descriptor):
        return True
    fcntl.flock(descriptor, fcntl.LOCK_UN)


def open_directory(path, should_exit):
    """Returns a descriptor, and a socket whose close ends the process that has opened `path`."""
    child_socket, parent_socket = socket.socketpair()
    if (pid := os.fork()) == 0:
        try:
            parent_socket.close()
            switch_user(DAEMON_ID)
            socket.send_fds(child_socket, [b"x"], [os.open(path, os.O_RDONLY)])
            if not should_exit:
                child_socket.recv(1)
        finally:
            os._exit(0)
    child_socket.close()
    descriptor = socket.recv_fds(parent_socket, 1, 1)[1][0]
    if should_exit:
        os.waitpid(pid, 0)
    return descriptor, parent_socket


def has_lock_waiter(pid):
    with open("/proc/locks") as locks:
        return any("->" in line and f" {pid} " in line for line in locks)


def select_failures(descriptors, is_expected):
    """Returns the keys of the descriptors for which `is_expected` has never been true."""
    names = list(descriptors)

    def check_remaining_names():
        names[:] = [name for name in names if not is_expected(descriptors[name])]
        return not names

    wait_until(check_remaining_names, TIMEOUT)
    return names


def check_outage(cluster, hosts, descriptors):
    violations = []
    cluster.server.send_signal(signal.SIGSTOP)
    for daemon, host in hosts.items():
        if not wait_until(lambda: has_lock_waiter(host.process.pid), TIMEOUT):
            violations.append(f"the daemon of {daemon} does not wait for a program's lock")
        fcntl.flock(descriptors[daemon, "locked"], fcntl.LOCK_UN)
    if names := select_failures(descriptors, is_lock_refused):
        violations.append(f"granted in the outage: {names}")
    return violations


def test_outage(binary, is_control):
    with AccessCluster(binary, mkfs_options=["--lease", "2s"], is_remote=True) as cluster:
        other = cluster.start_host("--allow-other", has_listener=False).path
        os.chmod(other, 0o777)
        cluster.use_daemon_user(DAEMON_ID)
        hosts, descriptors, sockets = {}, {}, []
        for daemon, (cluster.daemon_uid, options) in DAEMONS.items():
            hosts[daemon] = cluster.start_host(
                *options, "--reconnect-timeout", "never", has_listener=False
            )
            for case in CASES:
                run_as_user(DAEMON_ID, lambda: os.makedirs(f"{other}/{daemon}/{case}/a/b"))
        for daemon, host in hosts.items():
            for case in CASES:
                descriptors[daemon, case], opener_socket = open_directory(
                    f"{host.path}/{daemon}/{case}/a/b", case != "removed"
                )
                sockets.append(opener_socket)
            os.rename(f"{other}/{daemon}/renamed/a", f"{other}/{daemon}/new_name")
            run_as_user(DAEMON_ID, lambda: os.rmdir(f"{host.path}/{daemon}/removed/a/b"))
            fcntl.flock(descriptors[daemon, "locked"], fcntl.LOCK_EX)
        try:
            violations = [] if is_control else check_outage(cluster, hosts, descriptors)
        finally:
            cluster.server.send_signal(signal.SIGCONT)
        if names := select_failures(descriptors, try_lock):
            violations.append(f"refused after the outage: {names}")
        return violations


run_test(test_outage, 280)
