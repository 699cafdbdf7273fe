#!/usr/bin/env python3
"""unlink() must work on a full pool, whichever host has taken the space that was freed before.

Empty files have replaced files of the base image, and the pool has no free block or record. In each
round, both hosts remove some of them, and then the second host tries to write new files. No two
calls overlap. The control omits these writes.
"""

import contextlib
import errno
import os

from harness.library_cluster import run_test
from full_pool_steps import fill_data_heap

ROUND_COUNT = 30
UNLINK_COUNTS = (6, 1)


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
    names = [f"{index:08}" for index in range(ROUND_COUNT * sum(UNLINK_COUNTS))]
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
    fill_pool(f"{mounts[1]}/filler")
    total_count = len(names)
    errors = []
    for round_index in range(ROUND_COUNT):
        for mount_point, unlink_count in zip(mounts, UNLINK_COUNTS):
            for _ in range(unlink_count):
                try:
                    os.unlink(f"{mount_point}/{names.pop()}")
                except OSError as error:
                    errors.append(errno.errorcode[error.errno])
        if not is_control:
            fill_pool(f"{mounts[1]}/filler{round_index}")
    return f"{len(errors)} of {total_count} unlink() calls fail: {set(errors)}" if errors else None


run_test(find_violation)
