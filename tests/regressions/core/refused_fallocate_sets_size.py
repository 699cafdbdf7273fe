#!/usr/bin/env python3
"""An fallocate() that gives ENOSPC must not set the file's size (P5).

One host allocates most of the pool for an empty file, while another keeps truncating it to 0.
Nothing else uses space. With --control the other host does not truncate.
"""
import errno
import os
import random
import threading
import time

from harness.library_cluster import run_test

TEST_SECONDS = 60


def truncate_repeatedly(descriptor, is_finished):
    while not is_finished.wait(random.uniform(0.001, 0.006)):
        os.ftruncate(descriptor, 0)


def find_violation(cluster, is_control):
    cluster.make_pool("--size", "128M")
    url = cluster.start_server()
    mount = cluster.start_mount("allocator", url)
    descriptor = os.open(f"{mount}/file", os.O_RDWR | os.O_CREAT)
    other_descriptor = os.open(f"{cluster.start_mount('truncator', url)}/file", os.O_RDWR)
    status = os.statvfs(mount)
    is_finished = threading.Event()
    thread = threading.Thread(target=truncate_repeatedly, args=(other_descriptor, is_finished))
    thread.start()
    if is_control:
        is_finished.set()
    deadline, call_count = time.monotonic() + (10 if is_control else TEST_SECONDS), 0
    try:
        while time.monotonic() < deadline:
            call_count += 1
            size = int(status.f_bavail * random.uniform(0.75, 0.92)) * status.f_frsize
            os.ftruncate(descriptor, 0)
            try:
                os.posix_fallocate(descriptor, 0, size)
            except OSError as error:
                if error.errno != errno.ENOSPC:
                    raise
                if new_size := os.fstat(descriptor).st_size:
                    return f"call {call_count} gives ENOSPC, but changes the size to {new_size}"
    finally:
        is_finished.set()
        thread.join(20)
    print(f"{call_count} calls")
    return None


run_test(find_violation)
