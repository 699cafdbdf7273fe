#!/usr/bin/env python3
"""A process outside the daemon's PID namespace repeats rename("staging", "current"), which fails
with ENOTEMPTY until another host has renamed `current`. A descriptor of that directory must still
list its file (P2). The control has one PID namespace.
"""
import errno
import os
import time

from harness.load_cluster import run_test
from pid_namespace_steps import start_hosts

DURATION, MAX_ROUND_COUNT = 8, 2000


def rename_when_empty(source, target):
    while True:
        try:
            return os.rename(source, target)
        except OSError as error:
            if error.errno != errno.ENOTEMPTY:
                raise


def test(cluster, is_control):
    first, second = start_hosts(cluster, is_control)
    reader, writer = os.pipe()

    def move_directories():
        for index in range(MAX_ROUND_COUNT):
            os.read(reader, 1)
            os.rename(f"{second}/{index}/current", f"{second}/{index}/archive")

    cluster.start_child(move_directories)
    deadline = time.monotonic() + DURATION
    for index in range(MAX_ROUND_COUNT):
        parent = f"{first}/{index}"
        os.makedirs(f"{parent}/current/result")
        os.mkdir(f"{parent}/staging")
        descriptor = os.open(f"{parent}/current", os.O_RDONLY)
        os.write(writer, b"x")
        rename_when_empty(f"{parent}/staging", f"{parent}/current")
        names = os.listdir(descriptor)
        os.close(descriptor)
        if names != ["result"]:
            return f"in round {index}, the descriptor lists {names}"
        if time.monotonic() > deadline:
            break
    return None


run_test(test)
