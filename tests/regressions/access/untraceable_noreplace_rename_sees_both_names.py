#!/usr/bin/env python3
"""Two hosts race to rename `queued/N` to `claimed/N` with RENAME_NOREPLACE, in threads that their
daemons may not trace. The two names never exist together, so the loser must get ENOENT, and never
EEXIST (P2). With --control, both threads use one host.
"""
import ctypes
import errno
import os
import threading
from concurrent.futures import ThreadPoolExecutor

from harness.access_cluster import AccessCluster
from harness.files import write_file
from harness.listener_cluster import run_test
from harness.system_calls import libc
from harness.users import run_as_user

DAEMON_ID, FILE_COUNT = 65534, 1000
AT_FDCWD, RENAME_NOREPLACE, PR_SET_DUMPABLE = -100, 1, 4
DIRECTORY_NAMES = ("queued", "claimed")


def find_wrong_errors(mount_points):
    """Describes the first race whose results are not one success and one ENOENT, if any."""
    libc.prctl(PR_SET_DUMPABLE, 0, 0, 0, 0)
    barrier = threading.Barrier(2, timeout=30)

    def claim_file(mount_point, index):
        source, target = (f"{mount_point}/{name}/{index}".encode() for name in DIRECTORY_NAMES)
        barrier.wait()
        result = libc.renameat2(AT_FDCWD, source, AT_FDCWD, target, RENAME_NOREPLACE)
        return ctypes.get_errno() if result else 0

    for name in DIRECTORY_NAMES:
        os.mkdir(f"{mount_points[0]}/{name}")
    with ThreadPoolExecutor(2) as executor:
        for index in range(FILE_COUNT):
            write_file(f"{mount_points[0]}/queued/{index}", b"")
            errors = sorted(executor.map(claim_file, mount_points, [index] * 2))
            if errors != [0, errno.ENOENT]:
                print(f"race {index} has the errnos {errors}")
                return " and ".join(errno.errorcode.get(error, "success") for error in errors)
    return None


def test_renames(binary, is_control):
    with AccessCluster(binary) as cluster:
        os.chmod(cluster.start_host(has_listener=False).path, 0o777)
        cluster.use_daemon_user(DAEMON_ID)
        first = cluster.start_host(has_listener=False).path
        second = first if is_control else cluster.start_host(has_listener=False).path
        errors = run_as_user(DAEMON_ID, lambda: find_wrong_errors([first, second]), timeout=100)
        return [f"two racing renames give {errors}"] if errors else []


run_test(test_renames)
