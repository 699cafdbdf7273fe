#!/usr/bin/env python3
"""A valid rename of a directory succeeds, however other hosts have rearranged the tree before.

One thread moves four directories into each other, through three hosts. With --control it uses one.
"""
import os
import random
import time

from harness.mount_cluster import run_test
from harness.system_calls import get_errno_name


def test(cluster, is_control):
    hosts = cluster.start_hosts(1 if is_control else 3)
    parents = dict.fromkeys("abcd")
    for name in parents:
        os.mkdir(f"{hosts[0]}/{name}")

    def get_path(name):
        return f"{get_path(parents[name])}/{name}" if name else ""

    generator, deadline = random.Random(1), time.monotonic() + 10
    success_count = 0
    while time.monotonic() < deadline:
        host, name = generator.choice(hosts), generator.choice(list(parents))
        parent = generator.choice([None, *parents])
        if name in get_path(parent) or parent == parents[name]:
            continue
        source, target = get_path(name), f"{get_path(parent)}/{name}"
        if error := get_errno_name(os.rename, host + source, host + target):
            return f"the rename of {source} to {target} gave {error}"
        parents[name] = parent
        success_count += 1
    print(f"{success_count} renames succeeded")
    return None


run_test(test)
