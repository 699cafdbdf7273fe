#!/usr/bin/env python3
"""The only process of a mount namespace is blocked in execve(), which closes a file of a paused
host. Its /proc/PID/root is unreadable meanwhile. Expected: another host's renames of directories
do not wait for it, and still give EBUSY for the tmpfs of that namespace. With --control, the
process does not call execve().
"""
import ctypes
import os
import signal
import socket
import subprocess

from harness.mount_cluster import run_test
from harness.system_calls import get_errno_name
from harness.verdict import SetupError
from handover_steps import wait_for_blocked_process
from submount_steps import mount_tmpfs

CLONE_NEWNS = 0x20000
NAMES = ("job", "other")


def test(cluster, is_control):
    first, second = cluster.start_hosts(2)
    os.mkdir(f"{first}/other")
    test_socket, sandbox_socket = socket.socketpair()

    def run_sandbox():
        if ctypes.CDLL(None).unshare(CLONE_NEWNS):
            raise SetupError("unshare(CLONE_NEWNS) failed")
        subprocess.run(["mount", "--make-rprivate", "/"], check=True)
        mount_tmpfs(f"{first}/job/scratch")
        os.write(os.open(f"{second}/file", os.O_CREAT | os.O_RDWR), b"content")
        sandbox_socket.send(b"x")
        sandbox_socket.recv(1)
        if not is_control:
            os.execvp("sleep", ["sleep", "100"])
        signal.pause()

    pid = cluster.start_child(run_sandbox)
    test_socket.recv(1)
    cluster.pause_host(1)
    test_socket.send(b"x")
    if not is_control:
        wait_for_blocked_process(pid)
    errors = [get_errno_name(os.rename, f"{first}/{name}", f"{first}/new") for name in NAMES]
    if errors != ["EBUSY", None]:
        return f"the renames of {NAMES} gave {errors}"
    return None


run_test(test)
