"""Maps a file, holds its mapping lock in a child process, and waits for such processes."""
import mmap
import os
import re
import time

from harness.files import read_file
from harness.waiting import wait_or_fail


def wait_for_exit(cluster, pid, timeout):
    """Returns the exit status of `pid`, or None if it still runs after `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while not os.waitid(os.P_PID, pid, os.WEXITED | os.WNOHANG | os.WNOWAIT):
        if time.monotonic() > deadline:
            return None
        time.sleep(0.01)
    return cluster.wait_for_child(pid)


def wait_for_blocked_process(pid):
    """Returns once `pid` has not run for a second."""
    def read_state():
        status = read_file(f"/proc/{pid}/status")
        return re.findall(rb"State:\s+(\w)|ctxt_switches:\s+(\d+)", status)

    def is_blocked():
        state = read_state()
        time.sleep(1)
        return state[0][0] != b"R" and read_state() == state

    wait_or_fail(is_blocked, 30, f"the wait of process {pid}")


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
    wait_or_fail(lambda: is_ready[0], 20, f"the store into {path}")
    return pid
