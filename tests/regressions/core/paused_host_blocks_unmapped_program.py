#!/usr/bin/env python3
"""A program that was closed and unmapped must run although its host then stops.

A process maps `tool` (mode 0755), closes the descriptor, stores the content and unmaps the file.
Its daemon is paused as soon as munmap() has returned, and another host starts the program. With
--control the file is written under a temporary name, and renamed before the pause, as by mold.
With --mapped the hosts map the pool.
"""
import ctypes
import errno
import mmap
import os
import signal
import subprocess
import sys
import time

from harness.library_cluster import run_test
from harness.verdict import SetupError

PROGRAM = b"#!/bin/sh\nexit 0\n"
TEST_SECONDS = 20
START_ATTEMPT_COUNT = 5

libc = ctypes.CDLL(None, use_errno=True)
libc.mmap.restype = ctypes.c_ssize_t
libc.mmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t, *[ctypes.c_int] * 3, ctypes.c_long]
libc.munmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t]


def write_through_mapping(path):
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT | os.O_EXCL, 0o755)
    os.ftruncate(descriptor, len(PROGRAM))
    # Python's mmap would keep a duplicate of the descriptor.
    protection = mmap.PROT_READ | mmap.PROT_WRITE
    address = libc.mmap(None, len(PROGRAM), protection, mmap.MAP_SHARED, descriptor, 0)
    if address == -1:
        raise SetupError(f"mmap() fails with errno {ctypes.get_errno()}")
    os.close(descriptor)
    ctypes.memmove(address, PROGRAM, len(PROGRAM))
    libc.munmap(address, len(PROGRAM))


def can_start_program(path):
    try:
        subprocess.run([path], check=True, timeout=30)
        return True
    except OSError as error:
        if error.errno != errno.ETXTBSY:
            raise
        return False


def find_violation(cluster, is_control):
    cluster.make_pool("--size", "128M")
    location = cluster.pool_path if "--mapped" in sys.argv else cluster.start_server()
    writer_mount = cluster.start_mount("writer", location)
    daemon = cluster.processes[-1]
    runner_mount = cluster.start_mount("runner", location)
    deadline, round_count = time.monotonic() + TEST_SECONDS, 0
    while time.monotonic() < deadline:
        round_count += 1
        name = f"tool{round_count}"
        path = f"{writer_mount}/{name}"
        write_through_mapping(f"{path}.tmp" if is_control else path)
        if is_control:
            os.rename(f"{path}.tmp", path)
        daemon.send_signal(signal.SIGSTOP)
        start_time = time.monotonic()
        if not any(can_start_program(f"{runner_mount}/{name}") for _ in range(START_ATTEMPT_COUNT)):
            return (
                f"round {round_count}: the finished program gives ETXTBSY on another host for "
                f"{time.monotonic() - start_time:.0f} s"
            )
        daemon.send_signal(signal.SIGCONT)
        os.unlink(path)
    print(f"{round_count} rounds")
    return None


run_test(find_violation)
