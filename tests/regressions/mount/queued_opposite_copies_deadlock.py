#!/usr/bin/env python3
"""Forces the race of opposite_copies_deadlock_in_refresh.py. A copy locks its source briefly, and
then its target. Both copies wait for the lock of one file, which a setxattr holds during a server
pause. With --control, the truncations run on the same host.
"""
import os
import signal

from harness.files import read_file, write_file
from harness.mount_cluster import run_test
from harness.waiting import wait_or_fail


def copy_content(source, target):
    return os.copy_file_range(source, target, 30000, 0, 30001) not in (20000, 30000)


def test_copies(cluster, is_control):
    first, second = cluster.start_hosts(2)

    def start_blocked_call(kernel_function, *call):
        pid = cluster.start_child(*call)
        wait_or_fail(
            lambda: kernel_function in read_file(f"/proc/{pid}/stack"), 30, "a blocked call"
        )
        return pid

    for name in "ab":
        write_file(f"{first}/{name}", name.encode() * 30001)
    descriptors = [os.open(f"{first}/{name}", os.O_RDWR) for name in "ab"]
    for name in "ab":
        os.truncate(f"{first if is_control else second}/{name}", 20000)
    cluster.server.send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, cluster.server.pid, os.WSTOPPED)
    pids = [
        start_blocked_call(b"request_wait_answer", os.setxattr, descriptors[0], "user.a", b""),
        start_blocked_call(b"fuse_copy_file_range", copy_content, *descriptors),
        start_blocked_call(b"fuse_copy_file_range", copy_content, *descriptors[::-1]),
    ]
    cluster.server.send_signal(signal.SIGCONT)
    if any([cluster.wait_for_child(pid) for pid in pids]):
        return "copy_file_range failed, or returned a wrong count"
    for source, target in ("ab", "ba"):
        expected = target.encode() * 20000 + bytes(10001) + source.encode() * 20000
        if read_file(f"{second}/{target}").rstrip(b"\0") != expected:
            return f"the file {target} has wrong content"


run_test(test_copies, "tcp")
