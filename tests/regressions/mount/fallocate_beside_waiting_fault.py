#!/usr/bin/env python3
"""A fault on host B waits for the mapping lock of `shared`, whose holder A is paused for 4 s.
Meanwhile, B extends the file with fallocate(), and host C shortens it (--variant=append: appends to
it). Expected: once A resumes, the store, its msync() and the fallocate() succeed, and B can lock
another file. With --control, C changes nothing.
"""
import fcntl
import mmap
import os
import time

from harness.files import write_file
from harness.mount_cluster import run_test
from harness.waiting import wait_or_fail
from handover_steps import map_file, start_lock_holder, wait_for_exit


def test_fallocate(cluster, is_control):
    first, second, third = cluster.start_hosts(3)
    path = f"{second}/shared"
    for name in ("shared", "unrelated"):
        write_file(f"{third}/{name}", b"x" * 100)
    start_lock_holder(cluster, f"{first}/shared")
    cluster.pause_host(0)
    is_mapped = mmap.mmap(-1, 1)

    def store_byte():
        mapping = map_file(path)
        is_mapped[0] = 1
        mapping[1] = 2
        mapping.flush()

    def lock_unrelated_file():
        fcntl.flock(os.open(f"{second}/unrelated", os.O_RDONLY), fcntl.LOCK_EX)

    pids = {"store": cluster.start_child(store_byte)}
    wait_or_fail(lambda: is_mapped[0], 20, "the mapping of `shared`")
    time.sleep(1)
    pids["fallocate"] = cluster.start_child(
        lambda: os.posix_fallocate(os.open(path, os.O_RDWR), 0, 9000)
    )
    time.sleep(1)
    if not is_control and cluster.arguments.variant == "append":
        with open(f"{third}/shared", "ab") as file:
            file.write(b"appended")
    elif not is_control:
        os.truncate(f"{third}/shared", 70)
    pids["unrelated flock"] = cluster.start_child(lock_unrelated_file)
    time.sleep(2)
    cluster.resume_host(0)
    start_time = time.monotonic()
    timeout = 85 if cluster.arguments.variant == "long" else 15
    failures = []
    for name, pid in pids.items():
        status = wait_for_exit(cluster, pid, max(0, start_time + timeout - time.monotonic()))
        print(f"{name}: exit status {status} after {time.monotonic() - start_time:.0f} s")
        if status != 0:
            failures.append(f"{name} {'still waits' if status is None else 'has failed'}")
    return ", ".join(failures)


run_test(test_fallocate)
