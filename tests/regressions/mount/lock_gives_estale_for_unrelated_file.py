#!/usr/bin/env python3
"""flock of an unchanged file must succeed while another host frees unrelated files.

Host B appends to three log files and removes them. Host A reads them with sendfile, which uses the
page cache, and locks another file. The pool is full, so B frees each file as soon as A has closed
it. With --control, B truncates the log files instead.
"""
import contextlib
import fcntl
import os
import random
import time

from harness.mount_cluster import run_test
from harness.system_calls import get_errno_name
from harness.verdict import SetupError

DURATION_SECONDS = 10
LOG_COUNT = 3
FREE_SIZE = 400_000


def fill_pool(path):
    with open(path, "wb", buffering=0) as file:
        with contextlib.suppress(OSError):
            while True:
                file.write(bytes(65536))
        file.truncate(file.tell() - FREE_SIZE)


def write_logs(root, should_remove):
    while True:
        path = f"{root}/log{random.randrange(LOG_COUNT)}"
        with contextlib.suppress(OSError):
            with open(path, "ab", buffering=0) as file:
                for _ in range(3):
                    file.write(b"x" * 9000)
            if should_remove:
                os.unlink(path)
            else:
                os.truncate(path, 0)


def read_logs(root):
    null_descriptor = os.open("/dev/null", os.O_WRONLY)
    while True:
        path = f"{root}/log{random.randrange(LOG_COUNT)}"
        with contextlib.suppress(OSError), open(path, "rb") as file:
            os.sendfile(null_descriptor, file.fileno(), 0, 50_000)
            time.sleep(random.uniform(0, 0.001))


def test_locks(cluster, is_control):
    first, second = cluster.start_hosts(2, size="32M")
    descriptor = os.open(f"{first}/lock", os.O_RDWR | os.O_CREAT)
    fill_pool(f"{second}/filler")
    for _ in range(2):
        cluster.start_child(write_logs, second, not is_control)
    for _ in range(3):
        cluster.start_child(read_logs, first)
    lock_count, deadline = 0, time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline:
        error = get_errno_name(fcntl.flock, descriptor, fcntl.LOCK_EX)
        # A lock takes a record, so a full pool may refuse it.
        if error not in (None, "ENOLCK", "ENOSPC"):
            return f"flock gives {error} after {lock_count} successful calls"
        lock_count += error is None
        fcntl.flock(descriptor, fcntl.LOCK_UN)
    if lock_count == 0:
        raise SetupError("the full pool has refused every lock")
    print(f"{lock_count} locks were granted")


run_test(test_locks)
