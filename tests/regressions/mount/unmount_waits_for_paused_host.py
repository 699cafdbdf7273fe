#!/usr/bin/env python3
"""A fault on host B waits for the mapping lock of `shared`, whose holder A is paused. C appends
to the file, and the process of the fault is killed. Expected: B, which now has no open file, is
unmounted while A stays paused (P3). With --variant sigterm, a signal to the daemon does that
(MNT2). With --control, C does not append.
"""
import subprocess
import time

from handover_harness import map_file, start_lock_holder, wait_for_blocked_process
from posix_harness import run_test, write_file


def test_unmount(cluster, is_control):
    first, second, third = cluster.start_hosts(3)
    write_file(f"{third}/shared", bytes(100))
    start_lock_holder(cluster, f"{first}/shared")
    cluster.pause_host(0)
    load_pid = cluster.start_child(lambda: map_file(f"{second}/shared")[0])
    wait_for_blocked_process(load_pid)
    if not is_control:
        with open(f"{third}/shared", "ab") as file:
            file.write(b"x" * 10)
    time.sleep(2)
    cluster.kill_child(load_pid)
    time.sleep(1)
    if cluster.arguments.variant == "sigterm":
        process = cluster.daemons[1]
        process.terminate()
    else:
        process = subprocess.Popen(["umount", second])
    try:
        status = process.wait(20)
    except subprocess.TimeoutExpired:
        cluster.resume_host(0)
        return f"the unmount waits for over 20 s, and exits with {process.wait(20)} once A resumes"
    return f"the unmount exits with {status}" if status else None


run_test(test_unmount)
