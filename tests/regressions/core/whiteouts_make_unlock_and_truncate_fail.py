#!/usr/bin/env python3
"""Shrinking a file and releasing a lock must work on a full pool, also after some unlink() calls.

After the rounds of whiteouts_exhaust_emergency_reserve.py, the first host closes a descriptor with
a lock and shrinks a sparse file. The control omits the rounds.
"""

import contextlib
import fcntl
import os
import time

from harness.library_cluster import run_test
from full_pool_steps import fill_data_heap


def fill_pool(path):
    """Fills the data heap, and then the record heap."""
    with contextlib.suppress(OSError):
        fill_data_heap(path)
    with contextlib.suppress(OSError):
        for index in range(10000):
            os.mknod(f"{path}.empty{index}")
    with contextlib.suppress(OSError), open(
        f"{os.path.dirname(path)}/log", "ab", buffering=0
    ) as log:
        for _ in range(1000):
            log.write(bytes(4096))


def find_violation(cluster, is_control):
    base_directory = os.path.join(cluster.directory, "base")
    os.mkdir(base_directory)
    names = [f"{index:08}" for index in range(210)]
    for name in names:
        open(f"{base_directory}/{name}", "w").close()
    cluster.make_pool(
        "--size", "64M", "--base", base_directory, "--records", "6000", "--max-entries", "20000"
    )
    mounts = [cluster.start_mount(f"host{index}", cluster.pool_path) for index in range(2)]
    open(f"{mounts[1]}/log", "w").close()
    for name in names:
        open(f"{mounts[1]}/temporary", "w").close()
        os.rename(f"{mounts[1]}/temporary", f"{mounts[1]}/{name}")
    with open(f"{mounts[1]}/sparse", "wb", buffering=0) as file:
        for index in range(50):
            os.pwrite(file.fileno(), b"x", index * 8192)
    holder = open(f"{mounts[0]}/locked", "w+b")
    other = open(f"{mounts[1]}/locked", "r+b")
    fcntl.lockf(holder, fcntl.LOCK_EX, 1, 1000)
    for index in range(10):
        fcntl.lockf(other, fcntl.LOCK_EX, 1, 2 * index)
    for index, mount_point in enumerate(mounts * 2):
        fill_pool(f"{mount_point}/first{index}")
    for round_index in range(0 if is_control else 30):
        for mount_point, unlink_count in zip(mounts, (6, 1)):
            for _ in range(unlink_count):
                with contextlib.suppress(OSError):
                    os.unlink(f"{mount_point}/{names.pop()}")
        fill_pool(f"{mounts[1]}/filler{round_index}")
    failures = []
    try:
        holder.close()
    except OSError as error:
        failures.append(f"close: {error}")
    try:
        os.truncate(f"{mounts[0]}/sparse", 30 * 8192)
    except OSError as error:
        failures.append(f"truncate to a smaller size: {error.strerror}")
    os.unlink(f"{mounts[1]}/first0")
    time.sleep(3)
    try:
        fcntl.lockf(other, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, 1000)
    except OSError as error:
        failures.append(f"lock of the closed descriptor's range, with free space: {error.strerror}")
    other.close()
    return "; ".join(failures)


run_test(find_violation)
