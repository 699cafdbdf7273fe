#!/usr/bin/env python3
"""A host writes several programs and is paused before the RELEASE of any. Another host must be able
to start those that were closed and then published by a rename, a link or `chmod +x`, and must get
ETXTBSY for the others. A mapping or a duplicate descriptor delays each RELEASE.
With --control the writer exits, and its host is not paused.
"""
import ctypes
import mmap
import os
import signal
import subprocess
import time

from harness.mount_cluster import run_test
from harness.system_calls import get_errno_name
from harness.verdict import SetupError

PROGRAM = b"#!/bin/sh\nexit 0\n"
LARGE_FILE_SIZE = 16 << 20  # Exceeds the readahead of a fault.
START_TIMEOUT_SECONDS = 40

libc = ctypes.CDLL(None, use_errno=True)
libc.mmap.restype = ctypes.c_ssize_t
libc.mmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t, *[ctypes.c_int] * 3, ctypes.c_long]


def store_program(path, mode=0o755, size=len(PROGRAM), should_close=True):
    """Returns the address of the mapping. Python's mmap would duplicate the descriptor."""
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT, mode)
    os.ftruncate(descriptor, size)
    protection = mmap.PROT_READ | mmap.PROT_WRITE
    address = libc.mmap(None, size, protection, mmap.MAP_SHARED, descriptor, 0)
    if address == -1:
        raise SetupError(f"mmap() fails with errno {ctypes.get_errno()}")
    if should_close:
        os.close(descriptor)
    ctypes.memmove(address, PROGRAM, len(PROGRAM))
    return address


def write_and_close_duplicate(path, mode):
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT, mode)
    os.write(descriptor, PROGRAM)
    os.close(os.dup(descriptor))
    return descriptor


def rename_after_store(path):
    store_program(f"{path}.tmp")
    os.rename(f"{path}.tmp", path)


def link_after_store(path):
    store_program(f"{path}.tmp")
    os.link(f"{path}.tmp", path)


def chmod_after_close(path):
    write_and_close_duplicate(path, 0o644)
    os.chmod(path, 0o755)


def rename_without_close(path):
    store_program(f"{path}.tmp", should_close=False)
    os.rename(f"{path}.tmp", path)


def fault_after_rename(path):
    address = store_program(f"{path}.tmp", size=LARGE_FILE_SIZE)
    os.rename(f"{path}.tmp", path)
    ctypes.memset(address + LARGE_FILE_SIZE - 1, ord("\n"), 1)


def rename_after_write(path):
    os.write(write_and_close_duplicate(f"{path}.tmp", 0o755), b"\n")
    os.rename(f"{path}.tmp", path)


def chmod_after_write(path):
    os.write(write_and_close_duplicate(path, 0o644), b"\n")
    os.chmod(path, 0o755)


def chmod_after_store(path):
    store_program(path, mode=0o644)
    os.chmod(path, 0o755)


def chmod_after_store_into_cached_page(path):
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT, 0o644)
    os.ftruncate(descriptor, len(PROGRAM))
    protection = mmap.PROT_READ | mmap.PROT_WRITE
    address = libc.mmap(None, len(PROGRAM), protection, mmap.MAP_SHARED, descriptor, 0)
    ctypes.memmove(address, PROGRAM, len(PROGRAM))
    os.close(descriptor)
    ctypes.memmove(address, b"#", 1)
    os.chmod(path, 0o755)


FINISHED_WRITERS = [rename_after_store, link_after_store, chmod_after_close]
UNFINISHED_WRITERS = [
    rename_without_close,
    fault_after_rename,
    rename_after_write,
    chmod_after_write,
    chmod_after_store,
    chmod_after_store_into_cached_page,
]


def test_start(cluster, is_control):
    first, second = cluster.start_hosts(2)
    read_end, write_end = os.pipe()

    # A process of its own, since the execve() of a child would close its descriptors.
    def write_programs():
        for write_program in FINISHED_WRITERS + UNFINISHED_WRITERS:
            write_program(f"{first}/{write_program.__name__}")
        os.write(write_end, b"x")
        if not is_control:
            signal.pause()

    def start_program(write_program):
        return get_errno_name(subprocess.check_call, [f"{second}/{write_program.__name__}"])

    cluster.start_child(write_programs)
    os.close(write_end)
    if not os.read(read_end, 1):
        raise SetupError("the writer has failed")
    if not is_control:
        cluster.pause_host(0)
    deadline, failures = time.monotonic() + START_TIMEOUT_SECONDS, []
    for write_program in FINISHED_WRITERS:
        while (error := start_program(write_program)) and time.monotonic() < deadline:
            pass
        if error:
            failures.append(f"{write_program.__name__}: execve gives {error}")
    for write_program in [] if is_control else UNFINISHED_WRITERS:
        if (error := start_program(write_program)) != "ETXTBSY":
            failures.append(f"{write_program.__name__}: execve gives {error} instead of ETXTBSY")
    return "; ".join(failures)


run_test(test_start, "tcp")
