#!/usr/bin/env python3
"""A fault on host B waits for the mapping lock of `shared`, whose holder A is paused. C appends to
the file, and the process of the fault is killed. Expected: B, which now has no open file, is
unmounted while A stays paused (P3). With --variant sigterm, a signal to the daemon does that. With
--control, C does not append.
"""
import mmap
import os
import subprocess

from harness.files import write_file
from harness.mount_cluster import run_test
from harness.waiting import wait_or_fail
from handover_steps import map_file, start_lock_holder, wait_for_blocked_process

# The daemon's own descriptors can make an attempt fail with EBUSY.
UNMOUNT_SCRIPT = 'for _ in $(seq 100); do umount "$0" && exit; sleep 0.1; done; exit 1'


def test_unmount(cluster, is_control):
    first, second, third = cluster.start_hosts(3)
    write_file(f"{third}/shared", bytes(100))
    start_lock_holder(cluster, f"{first}/shared")
    cluster.pause_host(0)
    is_mapped = mmap.mmap(-1, 1)

    def load_byte():
        mapping = map_file(f"{second}/shared")
        is_mapped[0] = 1
        return mapping[0]

    load_pid = cluster.start_child(load_byte)
    wait_or_fail(lambda: is_mapped[0], 20, "the mapping of `shared`")
    wait_for_blocked_process(load_pid)
    if not is_control:
        with open(f"{third}/shared", "ab") as file:
            file.write(b"x" * 10)
    os.stat(f"{second}/shared")
    cluster.kill_child(load_pid)
    if cluster.arguments.variant == "sigterm":
        process = cluster.daemons[1]
        process.terminate()
    else:
        process = subprocess.Popen(["sh", "-c", UNMOUNT_SCRIPT, second])
    try:
        status = process.wait(20)
    except subprocess.TimeoutExpired:
        cluster.resume_host(0)
        return f"the unmount waits for over 20 s, and exits with {process.wait(20)} once A resumes"
    return f"the unmount exits with {status}" if status else None


run_test(test_unmount)
