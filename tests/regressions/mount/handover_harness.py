"""Helpers on top of the unchanged posix_harness.py of tests/regressions/mount."""
import mmap
import os
import time

from posix_harness import wait_until


def wait_for_exit(cluster, pid, timeout):
    """Returns the exit status of `pid`, or None if it still runs after `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while not os.waitid(os.P_PID, pid, os.WEXITED | os.WNOHANG | os.WNOWAIT):
        if time.monotonic() > deadline:
            return None
        time.sleep(0.01)
    return cluster.wait_for_child(pid)


def map_file(path):
    return mmap.mmap(os.open(path, os.O_RDWR), 0)


def start_lock_holder(cluster, path):
    """Starts a process that stores 1 at offset 0 of a mapping of `path`, and keeps the mapping."""
    is_ready = mmap.mmap(-1, 1)

    def hold_mapping():
        mapping = map_file(path)
        mapping[0] = is_ready[0] = 1
        time.sleep(100)

    pid = cluster.start_child(hold_mapping)
    wait_until(lambda: is_ready[0], 20, f"the store into {path}")
    return pid
