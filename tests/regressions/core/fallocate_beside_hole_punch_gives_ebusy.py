#!/usr/bin/env python3
"""fallocate() on an empty pool must succeed while another host punches one block of the range.

No fault. With --control the punched block is outside the range.
"""
import ctypes
import os
import time

from harness.library_cluster import run_test
from reserved_range_steps import BLOCK_SIZE, start_child, wait_for_child

FILE_SIZE = 300 << 20
PUNCH_HOLE_MODE = 3


def punch_holes(path, offset, deadline):
    descriptor, fallocate = os.open(path, os.O_RDWR), ctypes.CDLL(None).fallocate
    while time.monotonic() < deadline:
        fallocate(descriptor, PUNCH_HOLE_MODE, ctypes.c_long(offset), ctypes.c_long(BLOCK_SIZE))
        time.sleep(0.001)


def find_violation(cluster, is_control):
    cluster.make_pool("--size", "512M")
    url = cluster.start_server()
    mounts = [cluster.start_mount(name, url) for name in ("first", "second")]
    descriptor = os.open(f"{mounts[0]}/file", os.O_RDWR | os.O_CREAT)
    deadline, call_count, errors = time.monotonic() + 12, 0, []
    child = start_child(punch_holes, f"{mounts[1]}/file", FILE_SIZE * is_control, deadline)
    while time.monotonic() < deadline:
        os.ftruncate(descriptor, 0)
        call_count += 1
        try:
            os.posix_fallocate(descriptor, 0, FILE_SIZE)
        except OSError as error:
            errors.append(error)
    wait_for_child(child)
    return f"{len(errors)} of {call_count} calls fail: {errors[0]}" if errors else None


run_test(find_violation)
