#!/usr/bin/env python3
"""The daemons are not root, and have --default-permissions. Two hosts have a directory open, which
then gets the mode 0. Expected: the second host can lock it.
"""
import fcntl
import functools
import os

from harness.listener_cluster import run_test
from permission_steps import check_case, does_call_succeed


def lock_after_chmod(first, second):
    os.mkdir(f"{first}/job")
    descriptors = [os.open(f"{path}/job", os.O_RDONLY) for path in (first, second)]
    os.fchmod(descriptors[0], 0)
    return does_call_succeed(lambda: fcntl.flock(descriptors[1], fcntl.LOCK_EX), 15)


run_test(functools.partial(check_case, lock_after_chmod))
