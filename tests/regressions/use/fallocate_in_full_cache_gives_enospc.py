#!/usr/bin/env python3
"""fallocate() of 2 MiB gives ENOSPC in a cache tree that is full of evictable entries (TREE6).

The tree has the README's budget of 100%, and has been written until hosts evict. A few files then
each grow to a fifth of a partition, in reserved steps of 2 MiB. Each step must evict and succeed.
With --control, the files grow by write() alone.
"""
import collections
import os

from harness.full_cache import SERVER_OPTIONS, append_block, fill_cache
from harness.files import MIB
from harness.ring_cluster import run_test
from harness.system_calls import get_errno_name

FILE_COUNT = 6
STEP_COUNT = 10
STEP_SIZE = 2 * MIB


def find_bug(ring, is_control):
    tree = fill_cache(ring, ring.mount_pool())
    errors = collections.Counter()
    for index in range(FILE_COUNT):
        path = f"{tree}/file{index}"
        for _ in range(STEP_COUNT):
            errors[get_errno_name(append_block, path, STEP_SIZE, not is_control)] += 1
    del errors[None]
    if errors:
        return (
            f"{dict(errors)} of {FILE_COUNT * STEP_COUNT} steps failed, "
            f"beside {len(os.listdir(f'{tree}/cas'))} evictable entries"
        )


run_test(find_bug, server_options=SERVER_OPTIONS)
