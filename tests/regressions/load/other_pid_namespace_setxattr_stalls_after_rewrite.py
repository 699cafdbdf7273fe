#!/usr/bin/env python3
"""With --allow-other, setxattr() after an open with O_TRUNC and an extension waits for no timeout,
also for a caller outside the daemon's PID namespace. No other host or mapping uses the file.
"""
import os
import time

from harness.files import write_file
from harness.load_cluster import run_test
from pid_namespace_steps import start_hosts


def measure_setxattr(path, extend_file):
    write_file(path, b"content")
    descriptor = os.open(path, os.O_WRONLY | os.O_TRUNC)
    extend_file(descriptor)
    start_time = time.monotonic()
    os.setxattr(descriptor, "user.name", b"value")
    return time.monotonic() - start_time


def test_setxattr(cluster, is_control):
    mount = start_hosts(cluster, is_control, "--allow-other")[0]
    write_file(f"{mount}/source", b"new content")
    source = os.open(f"{mount}/source", os.O_RDONLY)
    extensions = {
        "write": lambda descriptor: os.write(descriptor, b"new content"),
        "fallocate": lambda descriptor: os.posix_fallocate(descriptor, 0, 11),
        "copy_file_range": lambda descriptor: os.copy_file_range(source, descriptor, 11, 0),
    }
    stalling_names = [
        name
        for name, extend_file in extensions.items()
        if all(measure_setxattr(f"{mount}/{name}{index}", extend_file) >= 2 for index in range(3))
    ]
    return f"each setxattr() after {stalling_names} took 2 s or more" if stalling_names else None


run_test(test_setxattr)
