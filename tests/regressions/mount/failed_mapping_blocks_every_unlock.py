#!/usr/bin/env python3
"""One program has a store in a mapping that cannot be saved. Another program of that host must
still be able to unlock, and to take a shared lock on, an unrelated file (P3). By default the store
fails because the file was renamed to a cache entry. With --variant fence, it fails because the
remote host was fenced during a pause. With --control, there is no store.
"""
import fcntl
import mmap
import os
import time

from harness.files import write_file
from harness.locks import try_flock
from harness.mount_cluster import run_test
from harness.system_calls import get_errno_name


def test_unlock(cluster, is_control):
    first, second = cluster.start_hosts(2, ["--lease", "2s"])
    cluster.run_command("cache", "create", f"{first}/cache")
    os.makedirs(f"{first}/cache/cas/ab")
    write_file(f"{first}/lock", b"")
    write_file(f"{first}/cache/cas/ab/tmp", bytes(4096))
    mapping = mmap.mmap(os.open(f"{first}/cache/cas/ab/tmp", os.O_RDWR), 4096)
    assert mapping[0] == 0
    if cluster.arguments.variant == "fence":
        cluster.fence_paused_host(0)
    else:
        os.rename(f"{first}/cache/cas/ab/tmp", f"{first}/cache/cas/ab/{'ab' * 32}")
    if not is_control:
        mapping[0] = 1
    sync_error = get_errno_name(mapping.flush)
    descriptor = os.open(f"{first}/lock", os.O_RDWR)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    unlock_errors = []
    for _ in range(5):
        unlock_errors.append(get_errno_name(fcntl.flock, descriptor, fcntl.LOCK_UN))
        time.sleep(0.6)
    other_descriptor = os.open(f"{second}/lock", os.O_RDWR)
    is_released = try_flock(other_descriptor, fcntl.LOCK_SH, 1)
    shared_error = get_errno_name(fcntl.lockf, descriptor, fcntl.LOCK_SH)
    if any(unlock_errors) or shared_error or not is_released:
        return (
            f"msync reported {sync_error}; on an unrelated file, unlocks give {unlock_errors}, a"
            f" shared lock gives {shared_error}, and the lock is"
            f" {'free' if is_released else 'still held'}"
        )


run_test(test_unlock, "tcp")
