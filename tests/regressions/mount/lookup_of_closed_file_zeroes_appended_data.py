#!/usr/bin/env python3
"""Another host truncates a closed file whose pages this host caches, and a thread that looks it up
loses its CPU while the kernel drops them. The other host then appends, and this one opens and maps
the file, and stores into it. The record and the store must stay (P1). With --control, the lookup
ends first.
"""
import ctypes
import mmap
import os
import struct
import time

from harness.files import read_file, write_file
from harness.mount_cluster import run_test
from harness.verdict import SetupError

# The kernel needs several milliseconds to drop these pages.
CACHED_SIZE = 128 << 20
AT_EMPTY_PATH, AT_STATX_DONT_SYNC, STATX_SIZE, STATX_SIZE_OFFSET = 0x1000, 0x4000, 0x200, 40


def cache_pages(path):
    with open(path, "rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapping:
        mapping[::4096]


def get_cached_size(descriptor):
    status, flags = ctypes.create_string_buffer(256), AT_EMPTY_PATH | AT_STATX_DONT_SYNC
    if ctypes.CDLL(None).statx(descriptor, b"", flags, STATX_SIZE, status) != 0:
        raise SetupError("statx() failed")
    return struct.unpack_from("Q", status, STATX_SIZE_OFFSET)[0]


def run_busy_loop(cpu):
    os.sched_setaffinity(0, [cpu])
    while True:
        pass


def look_up_path(cpu, path):
    os.sched_setaffinity(0, [cpu])
    os.open(path, os.O_PATH)


def test_lookup(cluster, is_control):
    first, second = cluster.start_hosts(2)
    cpu = max(os.sched_getaffinity(0))
    for index in range(4):
        path, remote_path = f"{first}/{index}", f"{second}/{index}"
        write_file(remote_path, b"header..")
        os.truncate(remote_path, CACHED_SIZE)
        cache_pages(path)
        descriptor = os.open(path, os.O_PATH)
        time.sleep(0.1)  # For the RELEASE.
        os.truncate(remote_path, 8)
        busy_pid = cluster.start_child(run_busy_loop, cpu)
        pid = cluster.start_child(look_up_path, cpu, path)
        while not os.waitid(os.P_PID, pid, os.WEXITED | os.WNOHANG | os.WNOWAIT):
            if not is_control and get_cached_size(descriptor) != CACHED_SIZE:
                os.sched_setscheduler(pid, os.SCHED_IDLE, os.sched_param(0))
                break
        with open(remote_path, "ab") as file:
            file.write(b"record-1")
        mapping = mmap.mmap(os.open(path, os.O_RDWR), 0)
        mapping[0] = ord("H")
        cluster.kill_child(busy_pid)
        os.sched_setscheduler(pid, os.SCHED_OTHER, os.sched_param(0))
        cluster.wait_for_child(pid)
        mapping.flush()
        if (content := read_file(remote_path)) != b"Header..record-1":
            return f"in round {index}, the file has {content}"


run_test(test_lookup)
