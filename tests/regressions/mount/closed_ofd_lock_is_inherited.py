#!/usr/bin/env python3
"""close() releases an open file description lock, also if the process opens the file again at once
and locks the adjacent range. Just before, another process has exited with 1,000 files mapped, as a
linker does. With --control there is a sleep between the close and the open."""
import ctypes
import fcntl
import mmap
import os
import struct
import time

from harness.files import write_file
from harness.mount_cluster import run_test
from harness.system_calls import get_errno_name

MAPPED_FILE_COUNT = 1000


def lock_range(descriptor, lock_type, start):
    fcntl.fcntl(descriptor, fcntl.F_OFD_SETLK, struct.pack("hhqqi4x", lock_type, 0, start, 100, 0))


def map_files_and_exit(directory):
    libc = ctypes.CDLL(None)
    for index in range(MAPPED_FILE_COUNT):
        descriptor = os.open(f"{directory}/{index}", os.O_RDONLY)
        libc.mmap(
            None, ctypes.c_size_t(1), mmap.PROT_READ, mmap.MAP_PRIVATE, descriptor, ctypes.c_long(0)
        )
        os.close(descriptor)


def test_close(cluster, is_control):
    first, second = cluster.start_hosts(2)
    write_file(f"{first}/file", b"")
    observer = os.open(f"{second}/file", os.O_RDWR)
    for index in range(MAPPED_FILE_COUNT):
        write_file(f"{first}/{index}", b"x")
    os.sched_setaffinity(0, {max(os.sched_getaffinity(0))})
    deadline, round_count = time.monotonic() + 20, 0
    while time.monotonic() < deadline:
        round_count += 1
        descriptor = os.open(f"{first}/file", os.O_RDWR)
        lock_range(descriptor, fcntl.F_WRLCK, 0)
        cluster.wait_for_child(cluster.start_child(map_files_and_exit, first))
        os.close(descriptor)
        if is_control:
            time.sleep(0.3)
        descriptor = os.open(f"{first}/file", os.O_RDWR)
        lock_range(descriptor, fcntl.F_WRLCK, 100)
        if get_errno_name(lock_range, observer, fcntl.F_WRLCK, 0):
            time.sleep(5)
            if error := get_errno_name(lock_range, observer, fcntl.F_WRLCK, 0):
                return f"round {round_count}: bytes 0 to 99 give {error} 5 s after their close()"
        lock_range(observer, fcntl.F_UNLCK, 0)
        lock_range(descriptor, fcntl.F_UNLCK, 100)
        os.close(descriptor)
    print(f"{round_count} rounds")


run_test(test_close, backend="tcp")
