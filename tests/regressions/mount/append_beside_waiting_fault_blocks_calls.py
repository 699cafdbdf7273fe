#!/usr/bin/env python3
"""A fault on host B waits for the mapping lock of `shared`, whose holder A is paused. Host C
appends to the file, first within the page of that fault. Expected: after each append, a lock of
another file gives B the exact size, and B opens, locks and reads the file. Once A resumes, B's
mapping has all appended bytes, and its store is saved. With --control, A is not paused.
"""
import ctypes
import fcntl
import mmap
import os
import struct
import termios

from harness.files import read_file, write_file
from harness.mount_cluster import run_test
from harness.waiting import wait_or_fail
from handover_steps import start_lock_holder, wait_for_blocked_process, wait_for_exit

APPEND_SIZES = (1, 20, 300, 3675, 5000)
MAPPING_SIZE = 3 * 4096
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p


def get_cached_size(descriptor):
    """The kernel answers FIONREAD without a request."""
    return struct.unpack("i", fcntl.ioctl(descriptor, termios.FIONREAD, bytes(4)))[0]


def use_files(mount, old_descriptor, content):
    fcntl.flock(os.open(f"{mount}/unrelated", os.O_RDONLY), fcntl.LOCK_SH)
    sizes = {get_cached_size(old_descriptor), os.stat(f"{mount}/shared").st_size}
    shared = os.open(f"{mount}/shared", os.O_RDWR)
    fcntl.lockf(shared, fcntl.LOCK_EX)
    sizes.add(os.lseek(shared, 0, os.SEEK_END))
    return int(sizes != {len(content)} or read_file(f"{mount}/shared")[1:] != content[1:])


def test_appends(cluster, is_control):
    first, second, third = cluster.start_hosts(3)
    content = bytes(100)
    for name in ("shared", "unrelated"):
        write_file(f"{third}/{name}", content)
    start_lock_holder(cluster, f"{first}/shared")
    descriptor = os.open(f"{second}/shared", os.O_RDONLY)
    appender = os.open(f"{third}/shared", os.O_WRONLY | os.O_APPEND)
    end_reader, end_writer = os.pipe()
    if not is_control:
        cluster.pause_host(0)
    is_mapped = mmap.mmap(-1, 1)
    appended = b"".join(b"x" * size for size in APPEND_SIZES)

    def load_and_store():
        file = os.open(f"{second}/shared", os.O_RDWR)
        protection = mmap.PROT_READ | mmap.PROT_WRITE
        address = libc.mmap(
            None, ctypes.c_size_t(MAPPING_SIZE), protection, mmap.MAP_SHARED, file, ctypes.c_long(0)
        )
        is_mapped[0] = 1
        first_byte = ctypes.string_at(address, 1)
        os.read(end_reader, 1)
        if first_byte != b"\1" or ctypes.string_at(address + 100, len(appended)) != appended:
            return 1
        ctypes.memset(address + 110, ord("y"), 1)
        os.fsync(file)

    load_pid = cluster.start_child(load_and_store)
    wait_or_fail(lambda: is_mapped[0], 20, "the mapping of `shared`")
    wait_for_blocked_process(load_pid)
    for size in APPEND_SIZES:
        os.write(appender, b"x" * size)
        content += b"x" * size
        pid = cluster.start_child(use_files, second, descriptor, content)
        if (status := wait_for_exit(cluster, pid, 30)) != 0:
            return f"the calls on host B at the size {len(content)} have the exit status {status}"
    os.write(end_writer, b"1")
    cluster.resume_host(0)
    if (status := wait_for_exit(cluster, load_pid, 30)) != 0:
        return f"the loads and the store have the exit status {status}"
    if read_file(f"{third}/shared") != b"\1" + content[1:110] + b"y" + content[111:]:
        return "the file lacks a store or an append"


run_test(test_appends)
