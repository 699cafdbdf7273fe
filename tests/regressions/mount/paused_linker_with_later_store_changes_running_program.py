#!/usr/bin/env python3
"""A program with an unsaved store must not start on another host and then change.

A linker closes its descriptor, calls rename(), link() or chmod(), and stores into a cached page of
its mapping. Its host is paused within the lease while another host starts the program. Expected:
ETXTBSY, or a file that does not change while it runs. With --control the host is not paused.
"""
import ctypes
import errno
import mmap
import os
import shutil
import signal
import subprocess

from harness.files import read_file
from harness.mount_cluster import run_test
from harness.verdict import SetupError

PROGRAM = read_file(shutil.which("sleep")) + bytes(8192)
MS_SYNC = 4

libc = ctypes.CDLL(None, use_errno=True)
libc.mmap.restype = ctypes.c_ssize_t
libc.mmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t, *[ctypes.c_int] * 3, ctypes.c_long]
libc.msync.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int]


def map_program(path, mode):
    """Returns a descriptor and the mapping's address. Python's mmap would duplicate the former."""
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT, mode)
    os.ftruncate(descriptor, len(PROGRAM))
    protection = mmap.PROT_READ | mmap.PROT_WRITE
    address = libc.mmap(None, len(PROGRAM), protection, mmap.MAP_SHARED, descriptor, 0)
    if address == -1:
        raise SetupError(f"mmap() fails with errno {ctypes.get_errno()}")
    return descriptor, address


def publish_by_rename(path):
    descriptor, address = map_program(f"{path}.tmp", 0o755)
    os.close(descriptor)
    ctypes.memmove(address, PROGRAM, len(PROGRAM))
    os.rename(f"{path}.tmp", path)
    return address


def publish_by_link(path):
    descriptor, address = map_program(f"{path}.tmp", 0o755)
    os.close(descriptor)
    ctypes.memmove(address, PROGRAM, len(PROGRAM))
    os.link(f"{path}.tmp", path)
    return address


def publish_by_chmod(path):
    descriptor, address = map_program(path, 0o644)
    ctypes.memmove(address, PROGRAM, len(PROGRAM))
    os.close(descriptor)
    os.chmod(path, 0o755)
    return address


PUBLISHERS = [publish_by_rename, publish_by_link, publish_by_chmod]


def test_start(cluster, is_control):
    first, second = cluster.start_hosts(2)
    (reply_input, reply_output), (request_input, request_output) = os.pipe(), os.pipe()

    def write_programs():
        addresses = [publish(f"{first}/{publish.__name__}") for publish in PUBLISHERS]
        for address in addresses:
            ctypes.memset(address + len(PROGRAM) - 1, 1, 1)
        os.write(reply_output, b"x")
        os.read(request_input, 1)
        for address in addresses:
            libc.msync(address, len(PROGRAM), MS_SYNC)
        os.write(reply_output, b"x")
        signal.pause()

    cluster.start_child(write_programs)
    os.close(reply_output)
    if not os.read(reply_input, 1):
        raise SetupError("the writer has failed")
    if not is_control:
        cluster.pause_host(0)
    running_programs = {}
    try:
        for name in (publish.__name__ for publish in PUBLISHERS):
            try:
                process = subprocess.Popen(["sleep", "60"], executable=f"{second}/{name}")
                running_programs[name] = process, read_file(f"{second}/{name}")
            except OSError as error:
                if error.errno != errno.ETXTBSY:
                    raise
        cluster.resume_host(0)
        os.write(request_output, b"x")
        os.read(reply_input, 1)
        return "; ".join(
            f"{name}: the program has started, and has changed while it runs"
            for name, (process, content) in running_programs.items()
            if read_file(f"{second}/{name}") != content and process.poll() is None
        )
    finally:
        for process, _ in running_programs.values():
            process.kill()
            process.wait()


run_test(test_start, "tcp")
