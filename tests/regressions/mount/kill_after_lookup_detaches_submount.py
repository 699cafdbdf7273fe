#!/usr/bin/env python3
"""A process is killed while it repeats an rmdir() of a non-empty directory, or with `--variant
rename` a rename() of it onto another non-empty one. No host is paused. The tmpfs below that
directory must keep its file. With --control, the process repeats stat() instead.
"""
import mmap
import os
import subprocess
import time

from harness.files import write_file
from harness.mount_cluster import run_test
from harness.system_calls import get_errno_name
from harness.waiting import wait_or_fail

DURATION = 10


def repeat_call(has_started, call):
    while True:
        get_errno_name(*call)
        has_started[0] = 1


def test_kill(cluster, is_control):
    (root,) = cluster.start_hosts(1)
    job, scratch = f"{root}/job", f"{root}/job/scratch"
    os.makedirs(scratch)
    os.makedirs(f"{root}/target/child")
    subprocess.run(["mount", "-t", "tmpfs", "none", scratch], check=True)
    write_file(f"{scratch}/file", b"content")
    call = (os.rename, job, f"{root}/target") if cluster.arguments.variant else (os.rmdir, job)
    deadline, kill_count = time.monotonic() + DURATION, 0
    while time.monotonic() < deadline:
        has_started = mmap.mmap(-1, 1)
        pid = cluster.start_child(repeat_call, has_started, (os.stat, job) if is_control else call)
        wait_or_fail(lambda: has_started[0], 20, "the first call")
        cluster.kill_child(pid)
        kill_count += 1
        if (names := os.listdir(scratch)) != ["file"]:
            return f"after kill {kill_count}, the mount point of the tmpfs lists {names}"
    print(f"{kill_count} kills")
    return None


run_test(test_kill)
