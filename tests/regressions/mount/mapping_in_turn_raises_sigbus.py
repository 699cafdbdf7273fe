#!/usr/bin/env python3
"""Two hosts lock, map, unmap and unlock a file in turn, which must not raise SIGBUS. Other programs
of the first host have 3,500 unrelated files open, and lock and unlock another one. With --control,
they have no further files open.
"""
import ctypes
import fcntl
import mmap
import os
import resource
import time

from harness.files import write_file
from harness.mount_cluster import run_test
from harness.verdict import SetupError

LIBC = ctypes.CDLL(None, use_errno=True)
LIBC.mmap.restype = ctypes.c_void_p


def lock_repeatedly(path):
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
    for _ in range(10**5):
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        fcntl.flock(descriptor, fcntl.LOCK_UN)
        time.sleep(0.01)


def map_in_turn(paths):
    descriptors = [os.open(path, os.O_RDWR) for path in paths]
    for index in range(16):
        descriptor = descriptors[index % 2]
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        address = LIBC.mmap(
            None, 4096, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, 0
        )
        ctypes.memset(address, index, 1)
        time.sleep(0.1)
        LIBC.munmap(ctypes.c_void_p(address), 4096)
        fcntl.flock(descriptor, fcntl.LOCK_UN)


def test_turns(cluster, is_control):
    first, second = cluster.start_hosts(2)
    resource.setrlimit(resource.RLIMIT_NOFILE, (4096, 4096))
    write_file(f"{first}/file", bytes(4096))
    cluster.start_child(lock_repeatedly, f"{first}/lock")
    for index in range(0 if is_control else 3500):
        os.open(f"{first}/unrelated{index}", os.O_RDONLY | os.O_CREAT)
    time.sleep(2)
    status = cluster.wait_for_child(
        cluster.start_child(map_in_turn, [f"{first}/file", f"{second}/file"])
    )
    if status > 0:
        raise SetupError(f"the mapping process exited with status {status}")
    if status < 0:
        return f"the mapping process was ended by signal {-status}"


run_test(test_turns, "tcp")
