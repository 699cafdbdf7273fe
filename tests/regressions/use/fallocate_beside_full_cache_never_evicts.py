#!/usr/bin/env python3
"""fallocate() outside a cache tree gives ENOSPC instead of evicting (TREE4).

The pool has one tree with the README's budget of 100%, which has been written until hosts evict.
Jobs in a plain directory then each reserve an output of 12 MiB, as gold does, and remove it again.
docs/guide/eviction.md promises that an operation evicts from the largest tree before it returns.
With --control, the outputs are written by write() alone.
"""
import collections
import os

from harness.full_cache import SERVER_OPTIONS, append_block, fill_cache
from harness.files import MIB
from harness.ring_cluster import run_test
from harness.system_calls import get_errno_name

JOB_COUNT = 10
OUTPUT_SIZE = 12 * MIB


def find_bug(ring, is_control):
    mount_point = ring.mount_pool()
    tree = fill_cache(ring, mount_point)
    errors = collections.Counter()
    for index in range(JOB_COUNT):
        os.mkdir(f"{mount_point}/job{index}")
        path = f"{mount_point}/job{index}/output"
        errors[get_errno_name(append_block, path, OUTPUT_SIZE, not is_control)] += 1
        os.unlink(path)
    del errors[None]
    if errors:
        return (
            f"{dict(errors)} of {JOB_COUNT} outputs failed, "
            f"beside {len(os.listdir(f'{tree}/cas'))} evictable entries"
        )


run_test(find_bug, server_options=SERVER_OPTIONS)
