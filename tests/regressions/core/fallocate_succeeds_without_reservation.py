#!/usr/bin/env python3
"""An fallocate() that succeeds after all truncations must have reserved its range.

Another host truncates the file four times during one fallocate(), and then reserves space for a
file of its own. The allocating daemon is paused for each of those steps. The call must fail with
ENOSPC, or leave an empty file, or make each write succeed. With --control there are three
truncations.
"""
import os
import signal
import time

from harness.library_cluster import run_test
from harness.verdict import SetupError
from harness.waiting import wait_until
from reserved_range_steps import start_child, wait_for_child

MIB = 1 << 20
FILE_SIZE = 300 * MIB


def wait_for_reserved_size(descriptor, min_size):
    deadline = time.monotonic() + 5
    while time.monotonic() < deadline:
        status = os.fstat(descriptor)
        if status.st_size > 0 or status.st_blocks * 512 >= min_size:
            return True
    return False


def get_free_size(path):
    status = os.statvfs(path)
    return status.f_bavail * status.f_frsize


def find_violation(cluster, is_control):
    cluster.make_pool("--size", "512M")
    url = cluster.start_server()
    allocator_mount = cluster.start_mount("allocator", url)
    daemon = cluster.processes[-1]
    mount = cluster.start_mount("truncator", url)
    descriptor = os.open(f"{mount}/file", os.O_RDWR | os.O_CREAT)
    allocator_descriptor = os.open(f"{allocator_mount}/file", os.O_RDWR)
    allocator = start_child(os.posix_fallocate, allocator_descriptor, 0, FILE_SIZE)
    truncation_count = 3 if is_control else 4
    for index in range(truncation_count):
        # An attempt that has lost its start continues, and ends with at most half of the range.
        if not wait_for_reserved_size(descriptor, FILE_SIZE // 2 + 16 * MIB):
            break
        daemon.send_signal(signal.SIGSTOP)
        time.sleep(0.05)
        if os.fstat(descriptor).st_size == 0:
            os.ftruncate(descriptor, 0)
        if index == truncation_count - 1 and os.fstat(descriptor).st_size == 0:
            if not wait_until(lambda: get_free_size(mount) > FILE_SIZE, 10):
                raise SetupError("the truncation frees no space")
            other_descriptor = os.open(f"{mount}/other", os.O_WRONLY | os.O_CREAT)
            os.posix_fallocate(other_descriptor, 0, get_free_size(mount) - FILE_SIZE * 3 // 4)
        daemon.send_signal(signal.SIGCONT)
    failure = wait_for_child(allocator)
    status = os.fstat(descriptor)
    if failure:
        is_refused = "No space" in failure and status.st_size == 0
        return None if is_refused else f"fallocate fails: {failure}, with size {status.st_size}"
    for offset in range(0, status.st_size, MIB):
        try:
            os.pwrite(descriptor, b"a" * MIB, offset)
        except OSError as error:
            return (
                f"fallocate succeeds with size {status.st_size // MIB} MiB, but reserves "
                f"{status.st_blocks * 512 // MIB} MiB; the write at {offset // MIB} MiB: {error}"
            )
    return None


run_test(find_violation)
