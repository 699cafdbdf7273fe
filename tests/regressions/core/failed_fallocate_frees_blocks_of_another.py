#!/usr/bin/env python3
"""After a successful fallocate(), the first write to each block of its range must succeed on a full
pool.

Meanwhile, another host's larger fallocate() of the same file runs out of space. The control lets
that one end first.
"""

import errno
import os
import threading

from harness.library_cluster import run_test
from harness.verdict import SetupError
from full_pool_steps import fill_data_heap

RESERVED_SIZE = 1 << 20


def find_violation(cluster, is_control):
    cluster.make_pool("--size", "512M")
    location = cluster.start_server()
    mount_points = [cluster.start_mount(name, location) for name in ("host0", "host1")]
    small, large = (
        os.open(os.path.join(path, "file"), os.O_RDWR | os.O_CREAT) for path in mount_points
    )
    errors = []

    def allocate_free_space():
        status = os.statvfs(mount_points[1])
        try:
            os.posix_fallocate(large, 0, status.f_bavail * status.f_frsize - (1 << 20))
        except OSError as error:
            errors.append(error.errno)

    thread = threading.Thread(target=allocate_free_space)
    thread.start()
    if is_control:
        thread.join()
    while thread.is_alive() and os.fstat(small).st_blocks * 512 < RESERVED_SIZE:
        pass
    os.posix_fallocate(small, 0, RESERVED_SIZE)
    thread.join()
    if errors != [errno.ENOSPC]:
        raise SetupError(f"the large fallocate gave {errors}")
    allocated_size = os.fstat(small).st_blocks * 512
    for path in mount_points:
        fill_data_heap(os.path.join(path, f"filler-{os.path.basename(path)}"))
    fill_data_heap(os.path.join(mount_points[0], "last-filler"))
    try:
        os.pwrite(small, b"x" * RESERVED_SIZE, 0)
    except OSError as error:
        return (
            f"fallocate of {RESERVED_SIZE} bytes succeeded, the file has {allocated_size} bytes of"
            f" blocks, and the write gives {errno.errorcode[error.errno]}"
        )
    finally:
        os.close(small)
        os.close(large)
    return None


run_test(find_violation)
