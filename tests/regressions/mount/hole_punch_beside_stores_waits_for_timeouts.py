#!/usr/bin/env python3
"""A process keeps storing into a mapped page while another one punches that page. Expected: the
punch waits for no timeout of the daemon. With --control, the stores go to another page."""
import ctypes
import mmap
import os
import statistics
import time

from posix_harness import SetupError, run_test, write_file

PUNCH_HOLE_KEEP_SIZE = 3
PAGE_SIZE = 4096


def measure_punch(cluster, path, store_offset):
    """Returns the median duration of a punch of the third page."""
    write_file(path, b"a" * 4 * PAGE_SIZE)
    descriptor = os.open(path, os.O_RDWR)
    mapping = mmap.mmap(descriptor, 0)

    def store_repeatedly():
        while True:
            mapping[store_offset:store_offset + 8] = os.urandom(8)

    pid = cluster.start_child(store_repeatedly)
    hole = ctypes.c_long(2 * PAGE_SIZE), ctypes.c_long(PAGE_SIZE)
    durations = []
    for _ in range(41):
        time.sleep(0.005)
        start_time = time.monotonic()
        if ctypes.CDLL(None).fallocate(descriptor, PUNCH_HOLE_KEEP_SIZE, *hole):
            raise SetupError("fallocate() failed")
        durations.append(time.monotonic() - start_time)
        mapping.flush()
    cluster.kill_child(pid)
    return statistics.median(durations)


def test(cluster, is_control):
    (mount,) = cluster.start_hosts(1)
    baseline = measure_punch(cluster, f"{mount}/first", 0)
    duration = measure_punch(cluster, f"{mount}/second", 0 if is_control else 2 * PAGE_SIZE)
    if duration > 0.09 + 10 * baseline:
        return f"the median punch takes {duration:.3f} s, and {baseline:.3f} s beside another page"
    return None


run_test(test)
