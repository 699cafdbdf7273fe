#!/usr/bin/env python3
"""Hosts pass a file that has a second link between the names `free` and `held`. Only one of the two
names exists at any time, so successful renames to `held` and back must alternate (P2). With
--control, the file has no second link."""
import multiprocessing
import os
import time

from harness.files import write_file
from harness.operator_cluster import run_test

DURATION = 10


def repeat_renames(mount_point, end_time, counts):
    """`counts` has the numbers of successful renames to `held` and to `free`."""
    names = (f"{mount_point}/free", f"{mount_point}/held")
    while time.monotonic() < end_time:
        try:
            os.rename(*names)
        except FileNotFoundError:
            continue
        counts[0] += 1
        try:
            os.rename(*reversed(names))
            counts[1] += 1
        except FileNotFoundError:
            pass


def check_behaviour(fixture):
    pool = fixture.create_pool("pool")
    mount_points = [fixture.mount_pool(pool) for _ in range(3)]
    write_file(f"{mount_points[0]}/free", b"token")
    if not fixture.is_control:
        os.link(f"{mount_points[0]}/free", f"{mount_points[0]}/second_link")
    context = multiprocessing.get_context("fork")
    results = [context.RawArray("q", 2) for _ in mount_points]
    end_time = time.monotonic() + DURATION
    processes = [
        context.Process(target=repeat_renames, args=(mount_point, end_time, counts))
        for mount_point, counts in zip(mount_points, results)
    ]
    for process in processes:
        process.start()
    for process in processes:
        process.join()
    if any(process.exitcode != 0 for process in processes):
        raise RuntimeError("a renaming process has failed")
    acquire_count, release_count = map(sum, zip(*results))
    print(f"{acquire_count} renames to held, {release_count} renames to free")
    if acquire_count != release_count:
        return (
            f"{acquire_count - release_count} of {acquire_count} successful renames to `held`"
            " were followed by ENOENT for `held`, which only their caller may rename"
        )


run_test(check_behaviour)
