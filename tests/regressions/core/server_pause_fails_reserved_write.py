#!/usr/bin/env python3
"""A server's pause of 2.5 s must not fail a write into a range of fallocate().

Three hosts overwrite disjoint parts of one reserved file on a full pool, each through the
descriptor that has reserved it. With --control the server is paused for 0.5 s instead.
"""
import mmap
import os
import signal
import time

from harness.library_cluster import run_test
from reserved_range_steps import fill_pool, start_child, wait_for_child

HOST_COUNT = 3
PAUSE_COUNT = 12
WRITE_SIZE = 1 << 20


def overwrite_part(descriptor, index, deadline):
    content = mmap.mmap(-1, WRITE_SIZE)
    while (start_time := time.monotonic()) < deadline:
        try:
            os.pwrite(descriptor, content, index * WRITE_SIZE)
        except OSError as error:
            return f"a reserved write fails after {time.monotonic() - start_time:.1f} s: {error}"
    return None


def find_violation(cluster, is_control):
    cluster.make_pool("--size", "128M")
    url = cluster.start_server()
    mounts = [cluster.start_mount(f"host{index}", url) for index in range(HOST_COUNT)]
    with open(f"{mounts[0]}/file", "wb") as file:
        file.write(b"x" * HOST_COUNT * WRITE_SIZE)
    descriptors = [os.open(f"{mount}/file", os.O_WRONLY) for mount in mounts]
    for descriptor in descriptors:
        os.posix_fallocate(descriptor, 0, HOST_COUNT * WRITE_SIZE)
    fill_pool(mounts[0])
    for pause_index in range(PAUSE_COUNT):
        deadline = time.monotonic() + 0.6
        writers = [
            start_child(overwrite_part, descriptor, index, deadline)
            for index, descriptor in enumerate(descriptors)
        ]
        time.sleep(0.3)
        cluster.server.send_signal(signal.SIGSTOP)
        time.sleep(0.5 if is_control else 2.5)
        cluster.server.send_signal(signal.SIGCONT)
        if failures := list(filter(None, map(wait_for_child, writers))):
            return f"pause {pause_index + 1}: {failures[0]}"
    return None


run_test(find_violation)
