#!/usr/bin/env python3
"""A seccomp filter blocks the daemon's eviction of pages, as an overloaded machine does. A process
then stores into a mapping, and sets the file's times. Expected: the daemon saves the store from the
cached page, which stays. It drops the page only after it has waited in vain for its own thread.
With --control, no unlock starts an eviction.
"""
import ctypes
import fcntl
import mmap
import os
import select
import struct

from harness.files import read_file, write_file
from harness.mount_cluster import run_test
from harness.verdict import SetupError

libc = ctypes.CDLL(None, use_errno=True)
SECCOMP_NUMBER, FADVISE_NUMBER = {"x86_64": (317, 221), "aarch64": (277, 223)}[os.uname().machine]
SET_MODE_FILTER, FLAG_NEW_LISTENER = 1, 8
LOAD_WORD, JUMP_IF_EQUAL, RETURN = 0x20, 0x15, 0x06
USER_NOTIFICATION, ALLOW = 0x7FC00000, 0x7FFF0000


def block_fadvise():
    """Each such call of this process or a later child waits until the result is closed."""
    instructions = [
        (LOAD_WORD, 0, 0, 0),
        (JUMP_IF_EQUAL, 0, 1, FADVISE_NUMBER),
        (RETURN, 0, 0, USER_NOTIFICATION),
        (RETURN, 0, 0, ALLOW),
    ]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *row) for row in instructions))
    program = struct.pack("HP", len(instructions), ctypes.addressof(code))
    listener = libc.syscall(SECCOMP_NUMBER, SET_MODE_FILTER, FLAG_NEW_LISTENER, program)
    if listener < 0:
        raise SetupError(f"seccomp failed with errno {ctypes.get_errno()}")
    return listener


def is_page_cached(mapping):
    state = ctypes.create_string_buffer(1)
    libc.mincore(ctypes.byref(ctypes.c_char.from_buffer(mapping)), ctypes.c_size_t(1), state)
    return state.raw[0] & 1


def test_slow_eviction(cluster, is_control):
    listener = block_fadvise()
    first, second = cluster.start_hosts(2)
    write_file(f"{first}/file", bytes(mmap.PAGESIZE))
    descriptor = os.open(f"{first}/file", os.O_RDWR)
    with mmap.mmap(descriptor, 0) as mapping:
        mapping[0] = 1
        if not is_control:
            fcntl.flock(descriptor, fcntl.LOCK_EX)
            fcntl.flock(descriptor, fcntl.LOCK_UN)
            if not select.select([listener], [], [], 30)[0]:
                raise SetupError("the unlock has started no eviction")
        mapping[1] = 2
        os.utime(descriptor, (1, 1))
        is_cached = is_page_cached(mapping)
        os.close(listener)
        content = read_file(f"{second}/file")[:2]
    os.close(descriptor)
    if not is_cached or content != b"\1\2":
        return f"after futimens, the page is cached: {bool(is_cached)}; the file has {content}"


run_test(test_slow_eviction)
