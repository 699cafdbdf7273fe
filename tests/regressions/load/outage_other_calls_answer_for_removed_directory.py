#!/usr/bin/env python3
"""In an outage, calls such as bind() and execve() must not answer from outdated state (P2).

Another host has removed a directory before the outage. Each call on its name must then fail with
EIO, ENOMEM or ENOENT. With --control the removed name was a regular file.
"""
import ctypes
import errno
import os
import signal
import socket
import struct
import subprocess
import tempfile
import time

from harness.files import write_file
from harness.load_cluster import run_test

SYS_OPENAT2, AT_FDCWD = 437, -100
C_LIBRARY = ctypes.CDLL(None, use_errno=True)


def call_openat2(path, flags):
    options = struct.pack("QQQ", flags, 0o644 if flags & os.O_CREAT else 0, 0)
    arguments = (AT_FDCWD, path.encode(), options, ctypes.c_size_t(len(options)))
    descriptor = C_LIBRARY.syscall(SYS_OPENAT2, *arguments)
    if descriptor < 0:
        raise OSError(ctypes.get_errno(), "openat2")
    os.close(descriptor)


def bind_socket(path):
    with socket.socket(socket.AF_UNIX) as listener:
        listener.bind(path)


def open_through_symlink(path):
    with tempfile.TemporaryDirectory() as link_directory:
        os.symlink(path, f"{link_directory}/link")
        os.close(os.open(f"{link_directory}/link", os.O_PATH))


def connect_socket(path):
    with socket.socket(socket.AF_UNIX) as client:
        client.connect(path)


CALLS = {
    "openat2(O_CREAT|O_EXCL)": lambda path: call_openat2(path, os.O_CREAT | os.O_EXCL),
    "openat2(O_WRONLY)": lambda path: call_openat2(path, os.O_WRONLY),
    "openat2(O_PATH)": lambda path: call_openat2(path, os.O_PATH),
    "bind": bind_socket,
    "execve": lambda path: subprocess.run([path], timeout=20),
    "connect": connect_socket,
    "open(O_PATH) of a symbolic link": open_through_symlink,
    "open(O_PATH) of name/.": lambda path: os.close(os.open(f"{path}/.", os.O_PATH)),
}


def test_outage(cluster, is_control):
    cluster.create_pool(is_remote=True)
    first, second = cluster.start_host("--reconnect-timeout", "2s"), cluster.start_host()
    for index in range(len(CALLS)):
        write_file(f"{first}/{index}", b"") if is_control else os.mkdir(f"{first}/{index}")
        os.unlink(f"{second}/{index}") if is_control else os.rmdir(f"{second}/{index}")
    time.sleep(4)  # Longer than the documented lifetime of the kernel's state.
    cluster.server.send_signal(signal.SIGKILL)
    wrong_results = {}
    for index, (name, function) in enumerate(CALLS.items()):
        try:
            function(f"{first}/{index}")
            wrong_results[name] = "success"
        except OSError as error:
            if error.errno not in (errno.EIO, errno.ENOMEM, errno.ENOENT):
                wrong_results[name] = errno.errorcode[error.errno]
    if wrong_results:
        return f"calls on a name that was removed 4 s before the outage: {wrong_results}"


run_test(test_outage)
