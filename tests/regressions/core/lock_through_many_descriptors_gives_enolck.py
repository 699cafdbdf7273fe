#!/usr/bin/env python3
"""A process that holds one locked range must be able to convert and unlock a part of it.

The process opens a file 160 times and sets the same shared fcntl lock through each descriptor. The
pool is empty. The control sets the lock through one descriptor only.
"""

import contextlib
import fcntl

from harness.library_cluster import run_test

DESCRIPTOR_COUNT = 160


def find_violation(cluster, is_control):
    cluster.make_pool("--size", "128M")
    mount_point = cluster.start_mount("host0", cluster.pool_path)
    failures = []
    with contextlib.ExitStack() as stack:
        files = [
            stack.enter_context(open(f"{mount_point}/file", "a+b")) for _ in range(DESCRIPTOR_COUNT)
        ]
        for file in files[:1] if is_control else files:
            fcntl.lockf(file, fcntl.LOCK_SH)
        for name, operation in (
            ("F_SETLK F_WRLCK", fcntl.LOCK_EX | fcntl.LOCK_NB),
            ("F_SETLKW F_WRLCK", fcntl.LOCK_EX),
            ("F_UNLCK", fcntl.LOCK_UN),
        ):
            try:
                fcntl.lockf(files[0], operation, 10, 100)
            except OSError as error:
                failures.append(f"{name} of bytes 100 to 109: {error}")
    return "; ".join(failures)


run_test(find_violation)
