#!/usr/bin/env python3
"""truncate() must apply RLIMIT_FSIZE only if it extends the file (P2).

A host has read and closed two files, and another host then resizes them. With a limit of 100,000
bytes, the first host truncates each path to 500,000 bytes. With --control it calls stat() first.
"""
import errno
import os
import resource
import time

from harness.library_cluster import run_test

SIZE_LIMIT, NEW_SIZE = 100_000, 500_000


def truncate_with_limit(path):
    """Returns the errno name, or None. Python ignores SIGXFSZ, which ends other programs."""
    old_limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (SIZE_LIMIT, old_limits[1]))
    try:
        os.truncate(path, NEW_SIZE)
    except OSError as error:
        return errno.errorcode[error.errno]
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, old_limits)
    return None


def find_violation(cluster, is_control):
    cluster.make_pool("--size", "128M")
    writer_mount = cluster.start_mount("writer", cluster.pool_path)
    mount = cluster.start_mount("truncator", cluster.pool_path)
    violations = []
    for old_size, size, expected_error in ((1, 900_000, None), (900_000, 1, "EFBIG")):
        with open(f"{writer_mount}/{size}", "wb") as output:
            output.write(b"x" * old_size)
        with open(f"{mount}/{size}", "rb") as file:
            file.read()
        time.sleep(0.1)
        os.truncate(f"{writer_mount}/{size}", size)
        time.sleep(4)
        if is_control:
            os.stat(f"{mount}/{size}")
        if (error := truncate_with_limit(f"{mount}/{size}")) != expected_error:
            violations.append(f"truncate() from {size} to {NEW_SIZE} gives {error or 'success'}")
    return "; ".join(violations) or None


run_test(find_violation)
