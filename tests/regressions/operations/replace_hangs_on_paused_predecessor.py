#!/usr/bin/env python3
"""If the running daemon is paused, `mount --replace` fails after its timeout or a signal, and
changes nothing. In the control, a program uses the mount point instead.
"""
import os
import signal
import time

from harness.files import read_file, write_file
from harness.mounts import list_mounts
from harness.operator_cluster import run_test
from harness.waiting import wait_until


def check_behaviour(fixture):
    pool = fixture.create_pool("pool")
    for transport, timeout in (("dev", "1h"), ("auto", "1s")):
        mount_point = fixture.mount_pool(pool, "--fuse-transport", transport)
        write_file(mount_point + "/file", b"content")
        old_mounts = list_mounts(mount_point)
        if fixture.is_control:
            os.open(mount_point, os.O_PATH)
        else:
            fixture.daemons[mount_point].send_signal(signal.SIGSTOP)
        successor = fixture.start_poolfs(
            "mount", pool, mount_point, "--foreground", "--replace", "--replace-timeout", timeout
        )
        if timeout == "1h":
            time.sleep(1)
            successor.terminate()
        has_ended = wait_until(lambda: successor.poll() is not None, 40)
        fixture.daemons[mount_point].send_signal(signal.SIGCONT)
        if not has_ended:
            return f"with --replace-timeout {timeout}, the command has not ended after 40 s"
        if successor.returncode == 0 or list_mounts(mount_point) != old_mounts:
            return f"exit status {successor.returncode}: {read_file(successor.log_path)}"
        if read_file(mount_point + "/file") != b"content":
            return "the old mount has changed"


run_test(check_behaviour)
