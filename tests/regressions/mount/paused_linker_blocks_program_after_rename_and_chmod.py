#!/usr/bin/env python3
"""A linker closes its descriptor, stores a program, renames it and then sets the execute bit. Its
host is paused before the RELEASE, which the mapping delays. Another host must be able to start the
program. With --control, chmod() precedes rename().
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
START_TIMEOUT_SECONDS = 15

libc = ctypes.CDLL(None, use_errno=True)
libc.mmap.restype = ctypes.c_ssize_t
libc.mmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t, *[ctypes.c_int] * 3, ctypes.c_long]


def test_start(cluster, is_control):
    first, second = cluster.start_hosts(2)
    read_end, write_end = os.pipe()

    def write_program():
        descriptor = os.open(f"{first}/tool.tmp", os.O_RDWR | os.O_CREAT, 0o644)
        os.ftruncate(descriptor, len(PROGRAM))
        protection = mmap.PROT_READ | mmap.PROT_WRITE
        address = libc.mmap(None, len(PROGRAM), protection, mmap.MAP_SHARED, descriptor, 0)
        os.close(descriptor)
        ctypes.memmove(address, PROGRAM, len(PROGRAM))
        if is_control:
            os.chmod(f"{first}/tool.tmp", 0o755)
        os.rename(f"{first}/tool.tmp", f"{first}/tool")
        os.chmod(f"{first}/tool", 0o755)
        os.write(write_end, b"x")
        signal.pause()

    cluster.start_child(write_program)
    os.close(write_end)
    if not os.read(read_end, 1):
        raise SetupError("the writer has failed")
    cluster.pause_host(0)
    deadline = time.monotonic() + START_TIMEOUT_SECONDS
    while error := get_errno_name(subprocess.check_call, [f"{second}/tool"]):
        if time.monotonic() > deadline:
            return f"execve gives {error} for {START_TIMEOUT_SECONDS} s"


run_test(test_start, "tcp")
