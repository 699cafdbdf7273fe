#!/usr/bin/env python3
"""A process is killed while its rmdir() of a non-empty directory waits for a paused memory server.
The tmpfs below that directory must keep its file. With --control, the server resumes instead.
"""
import os
import signal
import subprocess

from harness.files import write_file
from harness.mount_cluster import run_test
from harness.system_calls import get_errno_name
from handover_steps import wait_for_blocked_process


def remove_directory(path):
    get_errno_name(os.rmdir, path)


def test_kill(cluster, is_control):
    (root,) = cluster.start_hosts(1, mount_options=["--reconnect-timeout", "never"])
    scratch = f"{root}/job/scratch"
    os.makedirs(scratch)
    subprocess.run(["mount", "-t", "tmpfs", "none", scratch], check=True)
    write_file(f"{scratch}/file", b"content")
    cluster.server.send_signal(signal.SIGSTOP)
    os.waitpid(cluster.server.pid, os.WUNTRACED)
    pid = cluster.start_child(remove_directory, f"{root}/job")
    wait_for_blocked_process(pid)
    if not is_control:
        cluster.kill_child(pid)
    cluster.server.send_signal(signal.SIGCONT)
    if is_control:
        cluster.wait_for_child(pid)
    if (names := os.listdir(scratch)) != ["file"]:
        return f"the mount point of the tmpfs lists {names}"
    return None


run_test(test_kill, backend="tcp")
