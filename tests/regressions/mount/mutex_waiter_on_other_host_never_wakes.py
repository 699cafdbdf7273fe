#!/usr/bin/env python3
"""A process waits for a process-shared, robust pthread mutex in a mapped file, as an LMDB writer
does. A process of another host then unlocks the mutex. The waiter must get it, or an error,
within 20 s of the unlock. With --control, both processes use one host.
"""
import ctypes
import mmap
import os
import time

from harness.files import write_file
from harness.mount_cluster import run_test
from harness.verdict import SetupError
from harness.waiting import wait_or_fail

libc = ctypes.CDLL(None)


def map_mutex(path):
    mapping = mmap.mmap(os.open(path, os.O_RDWR), mmap.PAGESIZE)
    return (ctypes.c_char * 64).from_buffer(mapping)


def is_waiting_for_futex(pid):
    with open(f"/proc/{pid}/wchan") as file:
        return "futex" in file.read()


def test(cluster, is_control):
    first, second = cluster.start_hosts(2)
    write_file(f"{first}/lock", bytes(mmap.PAGESIZE))
    progress = mmap.mmap(-1, 3)

    def hold_mutex():
        mutex, attributes = map_mutex(f"{first}/lock"), ctypes.create_string_buffer(16)
        libc.pthread_mutexattr_init(attributes)
        libc.pthread_mutexattr_setpshared(attributes, 1)
        libc.pthread_mutexattr_setrobust(attributes, 1)
        if libc.pthread_mutex_init(mutex, attributes) or libc.pthread_mutex_lock(mutex):
            return 1
        progress[0] = 1
        wait_or_fail(lambda: progress[2], 90, "the request to unlock")
        return libc.pthread_mutex_unlock(mutex)

    def wait_for_mutex():
        libc.pthread_mutex_lock(map_mutex(f"{first if is_control else second}/lock"))
        progress[1] = 1

    holder_pid = cluster.start_child(hold_mutex)
    wait_or_fail(lambda: progress[0], 20, "the first lock")
    waiter_pid = cluster.start_child(wait_for_mutex)
    wait_or_fail(lambda: is_waiting_for_futex(waiter_pid), 60, "the futex wait")
    progress[2] = 1
    if status := cluster.wait_for_child(holder_pid):
        raise SetupError(f"the holder exited with status {status}")
    deadline = time.monotonic() + 20
    while not progress[1]:
        if time.monotonic() > deadline:
            return "pthread_mutex_lock() still waits 20 s after the other host's unlock"
        time.sleep(0.05)
    return None


run_test(test)
