"""Probes the flock() locks of a file."""
import fcntl
import signal
import time

from harness.system_calls import get_errno_name, get_outcome
from harness.waiting import wait_until


def try_flock(descriptor, operation, timeout):
    """Repeats a non-blocking flock for `timeout` seconds, and returns whether it was granted."""
    deadline = time.monotonic() + timeout
    while get_errno_name(fcntl.flock, descriptor, operation | fcntl.LOCK_NB):
        if time.monotonic() > deadline:
            return False
        time.sleep(0.02)
    return True


def is_lock_refused(descriptor):
    if get_outcome(lambda: fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)):
        return True
    fcntl.flock(descriptor, fcntl.LOCK_UN)


def check_lock_in_outage(cluster, descriptor):
    """Stops the server of a pool with a lease of 2 s, and returns a list of violations."""
    cluster.server.send_signal(signal.SIGSTOP)
    try:
        is_refused = wait_until(lambda: is_lock_refused(descriptor), 10)
    finally:
        cluster.server.send_signal(signal.SIGCONT)
    return [] if is_refused else ["the host has granted the flock for five leases"]
