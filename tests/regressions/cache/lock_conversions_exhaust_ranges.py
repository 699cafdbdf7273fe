#!/usr/bin/env python3
"""A process that holds at most three ranges of a file gets no ENOLCK.

A process read-locks a whole file. Through a second descriptor it upgrades one record at a time to a
write lock, and downgrades it again. Expected: 3,000 such conversions succeed.
With --control, all requests use one descriptor.
"""
import fcntl

from harness.listener_cluster import ListenerCluster, run_test


def test(binary, is_control):
    with ListenerCluster(binary) as cluster:
        path = f"{cluster.start_host().path}/database"
        with open(path, "w+b") as first_file, open(path, "r+b") as second_file:
            fcntl.lockf(first_file, fcntl.LOCK_SH)
            file = first_file if is_control else second_file
            for index in range(3000):
                try:
                    fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB, 8, index * 16)
                    fcntl.lockf(file, fcntl.LOCK_SH | fcntl.LOCK_NB, 8, index * 16)
                except OSError as error:
                    return [f"conversion {index} gave '{error.strerror}' with one locked range"]
        return []


run_test(test)
