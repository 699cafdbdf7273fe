#!/usr/bin/env python3
"""fs.protected_regular refuses another user's file in a shared sticky directory, also for a caller
outside the daemon's PID namespace while another process looks up an unrelated name.

The daemon reads the level from a file of this test, which covers the sysctl in its mount namespace.
"""
import os
import time

from harness.files import write_file
from harness.load_cluster import run_test
from pid_namespace_steps import start_hosts
from sticky_steps import enable_regular_protection


def can_create(path):
    try:
        os.close(os.open(path, os.O_WRONLY | os.O_CREAT))
        return True
    except PermissionError:
        return False


def test(cluster, is_control):
    first, second = start_hosts(cluster, is_control)
    enable_regular_protection(cluster, first)
    os.mkdir(f"{second}/shared")
    os.chmod(f"{second}/shared", 0o1777)
    write_file(f"{second}/unrelated", b"")
    write_file(f"{second}/shared/file", b"")
    os.chown(f"{second}/shared/file", 1234, 1234)

    def poll_status():
        while True:
            os.stat(f"{first}/unrelated")

    cluster.start_child(poll_status)
    deadline = time.monotonic() + 2
    while time.monotonic() < deadline:
        if can_create(f"{first}/shared/file"):
            return "open() with O_CREAT succeeded on another user's file"
    os.rename(f"{second}/shared/file", f"{second}/file")
    if not can_create(f"{first}/file"):
        return "open() gave EACCES after the file had left the sticky directory"
    return None


run_test(test)
