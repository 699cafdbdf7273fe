#!/usr/bin/env python3
"""An fallocate() that is refused with ENOSPC must change nothing, so the pool keeps its free space.

The file is in the base image, and is larger than the free space. The control allocates the same
range in a new file.
"""

import errno
import os
import time

from harness.library_cluster import run_test
from harness.verdict import SetupError

FILE_SIZE = 96 << 20


def get_free_mebibytes(mount_point):
    status = os.statvfs(mount_point)
    return status.f_bavail * status.f_frsize / (1 << 20)


def find_violation(cluster, is_control):
    base_directory = os.path.join(cluster.directory, "base")
    os.mkdir(base_directory)
    with open(os.path.join(base_directory, "file"), "wb") as output:
        output.write(b"x" * FILE_SIZE)
    cluster.make_pool("--size", "160M", "--base", base_directory)
    mount_point = cluster.start_mount("host0", cluster.pool_path)
    other_mount_point = cluster.start_mount("host1", cluster.pool_path)
    free_before = get_free_mebibytes(other_mount_point)
    descriptor = os.open(
        os.path.join(mount_point, "new" if is_control else "file"), os.O_RDWR | os.O_CREAT
    )
    try:
        os.posix_fallocate(descriptor, 0, FILE_SIZE)
        raise SetupError("fallocate succeeded")
    except OSError as error:
        if error.errno != errno.ENOSPC:
            raise
    os.close(descriptor)
    time.sleep(4)  # Idle workers return their reservations.
    free_after = get_free_mebibytes(other_mount_point)
    print(f"free space: {free_before:.1f} MiB before, {free_after:.1f} MiB after")
    try:
        with open(os.path.join(other_mount_point, "object"), "wb") as output:
            output.write(bytes(4 << 20))
    except OSError as error:
        return (
            f"after the refused fallocate, {free_after:.1f} of {free_before:.1f} MiB are free, and"
            f" another host's write of 4 MiB gives {errno.errorcode[error.errno]}"
        )
    return None


run_test(find_violation)
