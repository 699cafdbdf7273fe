#!/usr/bin/env python3
"""One oversized file cannot empty a cache, also if it is unlinked while its writer has it open.

Two trees have a budget of 32 MiB and 16 MiB of entries each, far below their protected share. A
program creates one file in the first tree, unlinks it, and writes until it gets an error. Expected:
the first tree keeps entries, and the second tree keeps all of them.
With --control, the file is not unlinked.
"""
import errno
import os
import time

from harness.files import KIB, MIB
from harness.listener_cluster import ListenerCluster, run_test
from cache_steps import append_until_error, publish_entry

ENTRY_COUNT = 256


def test(binary, is_control):
    with ListenerCluster(binary, "256M") as cluster:
        host = cluster.start_host()
        trees = [
            cluster.create_tree(f"{host.path}/{name}", "--max-size", "32M")
            for name in ("own", "other")
        ]
        for tree in trees:
            for key in range(ENTRY_COUNT):
                publish_entry(tree, key, 64 * KIB)
        time.sleep(0.5)
        descriptor = os.open(f"{trees[0]}/scratch", os.O_WRONLY | os.O_CREAT)
        if not is_control:
            os.unlink(f"{trees[0]}/scratch")
        size, code = append_until_error(descriptor, 512 * MIB)
        os.close(descriptor)
        own_count, other_count = (len(os.listdir(f"{tree}/cas")) for tree in trees)
        print(
            f"wrote {size // MIB} MiB until {errno.errorcode.get(code)}; entries left of "
            f"{ENTRY_COUNT}: own tree {own_count}, other tree {other_count}"
        )
        violations = []
        if own_count < ENTRY_COUNT // 4:
            violations.append(f"one file left its tree {own_count} of {ENTRY_COUNT} entries")
        if other_count < ENTRY_COUNT:
            violations.append(f"it left a protected tree {other_count} of {ENTRY_COUNT} entries")
        return violations


run_test(test)
