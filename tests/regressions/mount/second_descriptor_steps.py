"""Breaks an `fcntl` lock by an expiry, and then uses a second descriptor of the lock's process."""
import fcntl
import os
import signal
import time

from harness.listener_cluster import ListenerCluster
from harness.system_calls import get_outcome
from harness.waiting import wait_or_fail


def use_second_descriptor(binary, is_control, has_locked_earlier):
    """With `is_control`, both calls use the descriptor that has set the broken lock."""
    with ListenerCluster(binary, mkfs_options=("--lease", "1s"), is_remote=True) as cluster:
        host, other_host = cluster.start_host(), cluster.start_host()
        first, second = (os.open(f"{host.path}/file", os.O_CREAT | os.O_RDWR) for _ in range(2))
        if has_locked_earlier:
            fcntl.lockf(second, fcntl.LOCK_EX)
            fcntl.lockf(second, fcntl.LOCK_UN)
        fcntl.lockf(first, fcntl.LOCK_EX)
        os.pwrite(second, b"old holder", 0)
        host.process.send_signal(signal.SIGSTOP)
        wait_or_fail(lambda: "has expired" in other_host.read_log(), 40, "the expiry")
        with open(f"{other_host.path}/file", "r+b", buffering=0) as file:
            fcntl.lockf(file, fcntl.LOCK_EX)
            file.write(b"new holder")
        host.process.send_signal(signal.SIGCONT)
        time.sleep(3)
        descriptor = first if is_control else second
        outcomes = {
            "read": get_outcome(lambda: os.pread(descriptor, 10, 0)),
            "write": get_outcome(lambda: os.pwrite(descriptor, b"old holder", 0)),
        }
        print(outcomes)
        get_outcome(lambda: os.close(first))
        get_outcome(lambda: os.close(second))
    return [
        f"{name} succeeds after the lock was broken"
        for name, outcome in outcomes.items()
        if outcome != "EIO"
    ]
