#!/usr/bin/env python3
"""A fault on host B waits for the mapping lock of `shared`, whose holder A is paused. Host C makes
the file larger and smaller in turn. Expected: after each change, B opens and reads the file, and
locks it and another file. Once A resumes, the fault loads A's store, and a waiting `sendfile` and
`lseek` find the last size. With --control, A is not paused.
"""
import fcntl
import mmap
import os
import time

from harness.files import read_file, write_file
from harness.mount_cluster import run_test
from harness.waiting import wait_or_fail
from handover_steps import map_file, start_lock_holder, wait_for_blocked_process, wait_for_exit

SIZES = (101, 50, 80, 9000, 3000, 60)


def use_files(mount, size):
    unrelated = os.open(f"{mount}/unrelated", os.O_RDONLY)
    fcntl.flock(unrelated, fcntl.LOCK_EX)
    fcntl.flock(unrelated, fcntl.LOCK_UN)
    shared = os.open(f"{mount}/shared", os.O_RDWR)
    fcntl.lockf(shared, fcntl.LOCK_EX)
    # The kernel limits this call to the size that it caches.
    copy = os.open(f"{mount}/copy", os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
    sizes = {os.copy_file_range(shared, copy, 1 << 20), os.fstat(shared).st_size}
    return int(sizes | {len(read_file(f"{mount}/shared"))} != {size})


def send_file(path):
    output = os.memfd_create("output")
    return min(os.sendfile(output, os.open(path, os.O_RDONLY), 0, 4096), 255)


def test_waiting_fault(cluster, is_control):
    first, second, third = cluster.start_hosts(3)
    for name in ("shared", "unrelated"):
        write_file(f"{third}/{name}", bytes(100))
    start_lock_holder(cluster, f"{first}/shared")
    if not is_control:
        cluster.pause_host(0)
    is_mapped = mmap.mmap(-1, 1)

    def load_byte():
        mapping = map_file(f"{second}/shared")
        is_mapped[0] = 1
        return mapping[0]

    def wait_for_call(pid):
        if not is_control:
            wait_for_blocked_process(pid)
        return pid

    load_pid = cluster.start_child(load_byte)
    wait_or_fail(lambda: is_mapped[0], 20, "the mapping of `shared`")
    wait_for_call(load_pid)
    for size in SIZES:
        os.truncate(f"{third}/shared", size)
        status = wait_for_exit(cluster, cluster.start_child(use_files, second, size), 30)
        if status != 0:
            return f"the calls on host B at the size {size} have the exit status {status}"
    pids = [
        load_pid,
        wait_for_call(cluster.start_child(send_file, f"{second}/shared")),
        cluster.start_child(
            lambda: min(os.lseek(os.open(f"{second}/shared", os.O_RDONLY), 0, os.SEEK_END), 255)
        ),
    ]
    time.sleep(0.5)
    cluster.resume_host(0)
    results = [wait_for_exit(cluster, pid, 30) for pid in pids]
    if results != [1, SIZES[-1], SIZES[-1]]:
        return f"the load, sendfile and lseek have the results {results}"


run_test(test_waiting_fault)
