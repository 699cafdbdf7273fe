#!/usr/bin/env python3
"""A process keeps storing into a mapped page while another one punches that page, or half of it.
Expected: the punch waits for no timeout of the daemon. With --control, the stores go to another
page."""
import ctypes
import mmap
import os
import statistics
import time

from harness.files import write_file
from harness.mount_cluster import run_test
from harness.verdict import SetupError

PUNCH_HOLE_KEEP_SIZE = 3
PAGE_SIZE = 4096


def measure_punch(cluster, path, store_offset, hole_size=PAGE_SIZE):
    """Returns the median duration of a punch of the third page."""
    write_file(path, b"a" * 4 * PAGE_SIZE)
    descriptor = os.open(path, os.O_RDWR)
    mapping = mmap.mmap(descriptor, 0)

    def store_repeatedly():
        while True:
            mapping[store_offset:store_offset + 8] = os.urandom(8)

    pid = cluster.start_child(store_repeatedly)
    hole = ctypes.c_long(2 * PAGE_SIZE), ctypes.c_long(hole_size)
    durations = []
    for _ in range(41):
        time.sleep(0.005)
        start_time = time.monotonic()
        if ctypes.CDLL(None).fallocate(descriptor, PUNCH_HOLE_KEEP_SIZE, *hole):
            raise SetupError("fallocate() failed")
        durations.append(time.monotonic() - start_time)
        # In a part of a page, the kernel's zeros look like stores, which can fail the saving.
        if hole_size == PAGE_SIZE:
            mapping.flush()
    cluster.kill_child(pid)
    return statistics.median(durations)


def test(cluster, is_control):
    (mount,) = cluster.start_hosts(1)
    baseline = measure_punch(cluster, f"{mount}/first", 0)
    store_offset = 0 if is_control else 2 * PAGE_SIZE
    for hole_size in PAGE_SIZE, PAGE_SIZE // 2:
        duration = measure_punch(cluster, f"{mount}/{hole_size}", store_offset, hole_size)
        if duration > 0.09 + 10 * baseline:
            return (
                f"the median punch of {hole_size} bytes takes {duration:.3f} s, and"
                f" {baseline:.3f} s beside another page"
            )
    return None


run_test(test)
