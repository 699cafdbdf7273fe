#!/usr/bin/env python3
"""Locks whose descriptor is closed during a server outage must be released, also on a full pool.

The descriptor has 1,000 ranges that alternate with those of another host. The control has no
outage.
"""

import contextlib
import fcntl
import os
import signal
import time

from harness.library_cluster import run_test
from full_pool_steps import fill_data_heap

RANGE_COUNT = 1000


def find_violation(cluster, is_control):
    cluster.make_pool("--size", "64M")
    url = cluster.start_server()
    mounts = [
        cluster.start_mount(f"host{index}", url, "--reconnect-timeout", "1s") for index in range(2)
    ]
    holder, other = (open(f"{mount_point}/file", "a+b") for mount_point in mounts)
    for index in range(RANGE_COUNT):
        fcntl.lockf(holder, fcntl.LOCK_EX, 1, 2 * index)
        fcntl.lockf(other, fcntl.LOCK_EX, 1, 2 * index + 1)
    for index, mount_point in enumerate(mounts * 3):
        fill_data_heap(f"{mount_point}/filler{index}")
        time.sleep(0.5)
    if not is_control:
        cluster.server.send_signal(signal.SIGSTOP)
    with contextlib.suppress(OSError):
        holder.close()
    time.sleep(4)
    cluster.server.send_signal(signal.SIGCONT)
    time.sleep(4)
    os.unlink(f"{mounts[0]}/filler0")
    time.sleep(4)
    with other:
        try:
            fcntl.lockf(other, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except OSError as error:
            with open(f"{cluster.directory}/host0.log") as log:
                print(log.read())
            return f"the closed descriptor's ranges cannot be locked, with free space: {error}"
    return None


run_test(find_violation)
