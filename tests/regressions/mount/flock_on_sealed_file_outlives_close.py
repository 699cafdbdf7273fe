#!/usr/bin/env python3
"""After the last close of a descriptor with a flock has returned, a non-blocking flock of another
host must succeed, also for a file of a sealed subtree. With --control, the base file is not sealed.
"""
import fcntl
import os

from harness.files import write_file
from harness.mount_cluster import run_test
from harness.system_calls import get_errno_name

ROUND_COUNT = 5000


def test_release(cluster, is_control):
    base = f"{cluster.directory}/base"
    os.makedirs(f"{base}/usr")
    write_file(f"{base}/usr/script", b"x")
    first, second = cluster.start_hosts(
        2, ["--base", base] + ([] if is_control else ["--seal", "usr"])
    )
    contender = os.open(f"{second}/usr/script", os.O_RDONLY)
    refusal_count = 0
    for _ in range(ROUND_COUNT):
        descriptor = os.open(f"{first}/usr/script", os.O_RDONLY)
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        os.close(descriptor)
        refusal_count += bool(get_errno_name(fcntl.flock, contender, fcntl.LOCK_EX | fcntl.LOCK_NB))
        fcntl.flock(contender, fcntl.LOCK_UN)
    if refusal_count:
        return (
            f"{refusal_count} of {ROUND_COUNT} non-blocking requests were refused after the"
            " holder's close"
        )


run_test(test_release)
