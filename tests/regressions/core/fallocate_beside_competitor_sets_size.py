#!/usr/bin/env python3
"""An fallocate() that gives ENOSPC must not set the file's size (P5).

One host allocates most of the pool for an empty file. Another keeps truncating it to 0, and takes
the space for a file of its own. With --control the other host does not truncate.
"""
import os
import random
import threading
import time

from harness.library_cluster import run_test

TEST_SECONDS = 20


def try_allocation(descriptor, size):
    try:
        os.posix_fallocate(descriptor, 0, size)
        return True
    except OSError as error:
        assert os.strerror(error.errno) == "No space left on device", error
        return False


def compete_for_space(descriptor, own_descriptor, size, should_truncate, is_finished):
    while not is_finished.is_set():
        for _ in range(random.randint(4, 8) * should_truncate):
            time.sleep(random.uniform(0.001, 0.006))
            os.ftruncate(descriptor, 0)
        # The other host repeats a failed reservation for a second.
        if try_allocation(own_descriptor, size):
            is_finished.wait(1.5)
        os.ftruncate(own_descriptor, 0)


def find_violation(cluster, is_control):
    cluster.make_pool("--size", "128M")
    url = cluster.start_server()
    mount, other_mount = (cluster.start_mount(name, url) for name in ("allocator", "competitor"))
    descriptor = os.open(f"{mount}/file", os.O_RDWR | os.O_CREAT)
    descriptors = [os.open(f"{other_mount}/{name}", os.O_RDWR | os.O_CREAT)
                   for name in ("file", "own")]
    status = os.statvfs(mount)
    free_size = status.f_bavail * status.f_frsize
    is_finished = threading.Event()
    arguments = (*descriptors, free_size // 4, not is_control, is_finished)
    (thread := threading.Thread(target=compete_for_space, args=arguments)).start()
    deadline = time.monotonic() + TEST_SECONDS
    try:
        while time.monotonic() < deadline:
            os.ftruncate(descriptor, 0)
            if not try_allocation(descriptor, free_size * 8 // 10) and os.fstat(descriptor).st_size:
                return "fallocate gives ENOSPC, but has set the size"
    finally:
        is_finished.set()
        thread.join(20)
    return None


run_test(find_violation)
