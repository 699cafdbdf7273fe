#!/usr/bin/env python3
"""One host publishes versions of the directory `current` with RENAME_EXCHANGE, and removes each old
version. The name always exists, so another host must be able to stat() and open() it (P2). With
--control, the publisher removes each new version without an exchange."""
import collections
import ctypes
import errno
import itertools
import multiprocessing
import os
import time

from harness.operator_cluster import run_test

DURATION = 15
READER_COUNT = 2
AT_FDCWD = -100
RENAME_EXCHANGE = 2
libc = ctypes.CDLL(None, use_errno=True)
CALLS = {"stat": os.stat, "open": lambda path: os.close(os.open(path, os.O_RDONLY))}


def read_directory(path, end_time, results):
    counts = collections.Counter()
    while time.monotonic() < end_time:
        for name, call in CALLS.items():
            try:
                call(path)
                counts["success"] += 1
            except OSError as error:
                counts[f"{name}: {errno.errorcode[error.errno]}"] += 1
    results.put(counts)


def check_behaviour(fixture):
    pool = fixture.create_pool("pool")
    first, second = fixture.mount_pool(pool), fixture.mount_pool(pool)
    os.mkdir(f"{first}/current")
    context = multiprocessing.get_context("fork")
    results, end_time = context.Queue(), time.monotonic() + DURATION
    for _ in range(READER_COUNT):
        context.Process(
            target=read_directory, args=(f"{second}/current", end_time, results)
        ).start()
    for index in itertools.takewhile(lambda _: time.monotonic() < end_time, itertools.count()):
        staging, current = f"{first}/staging{index}".encode(), f"{first}/current".encode()
        os.mkdir(staging)
        arguments = (AT_FDCWD, staging, AT_FDCWD, current, RENAME_EXCHANGE)
        if not fixture.is_control and libc.renameat2(*arguments) != 0:
            raise OSError(ctypes.get_errno(), "renameat2(RENAME_EXCHANGE)")
        os.rmdir(staging)
    counts = sum((results.get(timeout=60) for _ in range(READER_COUNT)), collections.Counter())
    if set(counts) != {"success"}:
        return f"calls on a directory that always exists have failed: {dict(counts)}"


run_test(check_behaviour)
