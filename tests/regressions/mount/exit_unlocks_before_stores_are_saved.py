#!/usr/bin/env python3
"""A process exits while it holds a lock and its host has unsaved stores. The next holder of the
lock must find all of them, also if the memory server pauses during the exit. With --control, the
process unlocks before it exits.
"""
import fcntl
import itertools
import mmap
import os
import signal
import time

from harness.files import read_file, write_file
from harness.mount_cluster import run_test

FILE_SIZE = 32 << 20


def store_and_exit(cluster, path, set_lock, is_killed, is_control, pipe):
    lock = os.open(f"{path}.lock", os.O_RDWR)
    set_lock(lock, fcntl.LOCK_EX)
    if is_killed:
        mapping = mmap.mmap(os.open(path, os.O_RDWR), FILE_SIZE)
        mapping[:] = b"x" * FILE_SIZE
    os.write(pipe, b"1")
    signal.sigwait([signal.SIGUSR1])
    if is_control:
        set_lock(lock, fcntl.LOCK_UN)
    os.kill(cluster.server.pid, signal.SIGSTOP)
    os.write(pipe, b"2")
    if is_killed:
        os.kill(os.getpid(), signal.SIGKILL)


def count_unsaved_bytes(cluster, name, set_lock, is_killed, is_control):
    """A killed holder has its own mapping. For one that exits, another process stores."""
    path, remote_path = (f"{host}/{name}" for host in cluster.mount_points)
    write_file(path, bytes(FILE_SIZE))
    write_file(f"{path}.lock", b"")
    read_end, write_end = os.pipe()
    pid = cluster.start_child(
        store_and_exit, cluster, path, set_lock, is_killed, is_control, write_end
    )
    os.read(read_end, 1)
    mode = "rb" if is_killed else "r+b"
    with open(f"{remote_path}.lock", "r+b") as lock, open(path, mode) as file:
        if not is_killed:
            mapping = mmap.mmap(file.fileno(), FILE_SIZE)
            mapping[:] = b"x" * FILE_SIZE
        with open(remote_path, "rb") as reader:
            os.kill(pid, signal.SIGUSR1)
            os.read(read_end, 1)
            time.sleep(2)
            cluster.server.send_signal(signal.SIGCONT)
            set_lock(lock, fcntl.LOCK_EX)
            offsets = range(FILE_SIZE - mmap.PAGESIZE, 0, -(1 << 20))
            late_count = sum(os.pread(reader.fileno(), 1, offset) != b"x" for offset in offsets)
        lost_count = read_file(remote_path).count(0)
        if not is_killed:
            mapping.close()
    cluster.wait_for_child(pid)
    os.unlink(path)
    return max(late_count, lost_count)


def test_exit(cluster, is_control):
    cluster.start_hosts(2)
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
    failures = []
    for set_lock, is_killed in itertools.product((fcntl.flock, fcntl.lockf), (False, True)):
        name = f"{set_lock.__name__}-{'kill' if is_killed else 'exit'}"
        if count := count_unsaved_bytes(cluster, name, set_lock, is_killed, is_control):
            failures.append(f"{name}: the next holder read {count} old bytes")
    return "; ".join(failures)


run_test(test_exit, "tcp")
