#!/usr/bin/env python3
"""Two hosts race to rename `queued/N` to `claimed/N` with RENAME_NOREPLACE. The two names never
exist together, so the loser must get ENOENT, and never EEXIST (P2). With --control, both processes
use one host."""
import collections
import ctypes
import errno
import multiprocessing
import os

from harness.files import write_file
from harness.operator_cluster import run_test

FILE_COUNT = 2000
DIRECTORY_NAMES = ("queued", "claimed")
AT_FDCWD = -100
RENAME_NOREPLACE = 1
libc = ctypes.CDLL(None, use_errno=True)


def claim_files(mount_point, barrier, error_numbers):
    for index in range(FILE_COUNT):
        source, target = (f"{mount_point}/{name}/{index}".encode() for name in DIRECTORY_NAMES)
        barrier.wait(30)
        has_failed = libc.renameat2(AT_FDCWD, source, AT_FDCWD, target, RENAME_NOREPLACE) != 0
        error_numbers[index] = ctypes.get_errno() if has_failed else 0


def check_behaviour(fixture):
    pool = fixture.create_pool("pool")
    first = fixture.mount_pool(pool)
    second = first if fixture.is_control else fixture.mount_pool(pool)
    for name in DIRECTORY_NAMES:
        os.mkdir(f"{first}/{name}")
    for index in range(FILE_COUNT):
        write_file(f"{first}/queued/{index}", b"")
    context = multiprocessing.get_context("fork")
    barrier = context.Barrier(2)
    results = [context.RawArray("i", FILE_COUNT) for _ in range(2)]
    processes = [
        context.Process(target=claim_files, args=(mount_point, barrier, error_numbers))
        for mount_point, error_numbers in zip((first, second), results)
    ]
    for process in processes:
        process.start()
    for process in processes:
        process.join()
    if any(process.exitcode != 0 for process in processes):
        raise RuntimeError("a renaming process has failed")
    wrong_counts = collections.Counter(
        " and ".join(errno.errorcode.get(number, "success") for number in sorted(pair))
        for pair in zip(*results)
        if sorted(pair) != [0, errno.ENOENT]
    )
    if wrong_counts:
        return f"wrong results in {FILE_COUNT} races: {dict(wrong_counts)}"


run_test(check_behaviour)
