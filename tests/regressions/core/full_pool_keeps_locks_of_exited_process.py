#!/usr/bin/env python3
"""The locks of a process must be released when it exits, also on a full pool.

Two processes of one host hold 700 byte ranges and 1 byte range of a file, well below the limit of
2,688. The data heap fills, and the second process exits. Space is then freed again. Another host
must get the range that it held. The control does not fill the pool.
"""

import fcntl
import glob
import os
import subprocess
import sys

from harness.library_cluster import run_test
from harness.verdict import SetupError
from harness.waiting import wait_until
from full_pool_steps import fill_data_heap

HOLDER_SOURCE = """
import fcntl, os, sys
descriptor = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT)
for index in range(int(sys.argv[3])):
    fcntl.lockf(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, int(sys.argv[2]) + 2 * index)
print("locked", flush=True)
sys.stdin.read()
"""


def start_holder(cluster, path, first_byte, range_count):
    process = subprocess.Popen(
        [sys.executable, "-c", HOLDER_SOURCE, path, str(first_byte), str(range_count)],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    )
    cluster.processes.append(process)
    if process.stdout.readline() != "locked\n":
        raise SetupError(f"cannot lock {range_count} ranges")
    return process


def try_lock_first_byte(descriptor):
    try:
        fcntl.lockf(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, 0)
        return True
    except BlockingIOError:
        return False


def find_violation(cluster, is_control):
    cluster.make_pool("--size", "64M")
    mount_point = cluster.start_mount("host0", cluster.pool_path)
    other_mount_point = cluster.start_mount("host1", cluster.pool_path)
    path = os.path.join(mount_point, "database")
    range_holder = start_holder(cluster, path, 1000, 700)
    byte_holder = start_holder(cluster, path, 0, 1)
    if not is_control:
        fill_data_heap(os.path.join(mount_point, "filler"))
    byte_holder.communicate(timeout=20)
    for filler in glob.glob(os.path.join(mount_point, "filler*")):
        os.unlink(filler)
    range_holder.communicate(timeout=20)
    descriptor = os.open(os.path.join(other_mount_point, "database"), os.O_RDWR)
    has_lock = wait_until(lambda: try_lock_first_byte(descriptor), 15)
    os.close(descriptor)
    with open(os.path.join(cluster.directory, "host0.log")) as log:
        print(log.read(), end="")
    return (
        not has_lock
        and "15 s after all lock holders have exited and the pool is empty again, "
        "byte 0 is still locked"
    )


run_test(find_violation)
