#!/usr/bin/env python3
"""A caller outside the daemon's PID namespace opens a file with O_TRUNC, and restores its size with
ftruncate(). With --control, it is in that namespace.
"""
import os

from harness.files import write_file
from harness.load_cluster import run_test
from pid_namespace_steps import start_hosts


def test(cluster, is_control):
    path = f"{start_hosts(cluster, is_control)[0]}/file"
    write_file(path, bytes(8192))
    descriptor = os.open(path, os.O_RDWR | os.O_TRUNC)
    try:
        os.ftruncate(descriptor, 8192)
    except BlockingIOError:
        return "ftruncate gives EAGAIN, although no other host has used the file"
    return None


run_test(test)
