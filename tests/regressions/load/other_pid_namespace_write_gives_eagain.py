#!/usr/bin/env python3
"""A blocking pwrite() or ftruncate() succeeds after another host has changed the size, also for a
caller outside the daemon's PID namespace.
"""
import errno
import os

from harness.files import write_file
from harness.load_cluster import run_test
from pid_namespace_steps import start_hosts

CALLS = {
    "pwrite": lambda descriptor: os.pwrite(descriptor, b"a", 0),
    "ftruncate": lambda descriptor: os.ftruncate(descriptor, 0),
    "pwritev2": lambda descriptor: os.pwritev(descriptor, [b"a"], 0, os.RWF_APPEND),
}


def test(cluster, is_control):
    first, second = start_hosts(cluster, is_control)
    failures = []
    for name, function in CALLS.items():
        descriptor = os.open(f"{first}/{name}", os.O_WRONLY | os.O_CREAT, 0o644)
        write_file(f"{second}/{name}", b"b" * 100)
        try:
            function(descriptor)
        except OSError as error:
            failures.append(f"{name} gave {errno.errorcode[error.errno]}")
    return ", ".join(failures)


run_test(test)
