"""Endless loops that a script runs in a child process, beside the calls that it checks."""
import os
import time


def append_records(path):
    while True:
        descriptor = os.open(path + ".new", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        os.rename(path + ".new", path)
        for _ in range(500):
            os.write(descriptor, b"x" * 100)
            time.sleep(0.0002)
        os.close(descriptor)


def poll_status(path):
    while True:
        os.stat(path)
        time.sleep(0.0001)
