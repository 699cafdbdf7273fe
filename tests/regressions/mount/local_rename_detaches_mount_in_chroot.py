#!/usr/bin/env python3
"""A sandbox has its own mount namespace, a chroot into a directory of the pool, and a tmpfs below
that. Its host renames the directory while another process looks it up. Expected: EBUSY, and the
tmpfs stays mounted. The rename succeeds after the unmount. With --control, the sandbox does not
call chroot().
"""
import ctypes
import os
import signal
import socket
import subprocess

from harness.mount_cluster import run_test
from harness.verdict import SetupError
from submount_steps import check_refused_renames, mount_tmpfs

CLONE_NEWNS, MNT_DETACH = 0x20000, 2


def test(cluster, is_control):
    (mount,) = cluster.start_hosts(1)
    source, target = f"{mount}/first", f"{mount}/second"
    scratch = f"{source}/scratch" if is_control else "/scratch"  # As the sandbox sees it.
    test_socket, sandbox_socket = socket.socketpair()

    def run_sandbox():
        libc = ctypes.CDLL(None)
        if libc.unshare(CLONE_NEWNS):
            raise SetupError("unshare(CLONE_NEWNS) failed")
        subprocess.run(["mount", "--make-rprivate", "/"], check=True)
        mount_tmpfs(f"{source}/scratch")
        if not is_control:
            os.chroot(source)
        sandbox_socket.send(b"x")
        sandbox_socket.recv(1)
        if libc.umount2(scratch.encode(), MNT_DETACH):
            raise SetupError("umount2() failed")
        sandbox_socket.send(b"x")
        signal.pause()

    def look_up_repeatedly():
        while True:
            for path in (source, target):
                os.path.exists(path)

    sandbox_pid = cluster.start_child(run_sandbox)
    test_socket.recv(1)
    cluster.start_child(look_up_repeatedly)
    if failure := check_refused_renames(source, target, f"/proc/{sandbox_pid}/root{scratch}"):
        return failure
    test_socket.send(b"x")
    test_socket.recv(1)
    os.rename(source, target)
    return None


run_test(test)
