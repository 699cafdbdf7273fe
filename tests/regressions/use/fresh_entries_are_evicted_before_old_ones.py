#!/usr/bin/env python3
"""One tree has the caches of two tools: 4,500 old entries in the directories of sccache, and 2,500
newer ones in the flat directory of Bazel. Six hosts then each add 60 entries beyond the budget.
Only old entries may be evicted, since they are 64% of the tree (TREE4).

With --control, the old entries have Bazel's layout too.
"""
import os
import time

from harness.files import write_with_parents
from harness.operator_cluster import run_test
from harness.waiting import wait_or_fail

OLD_COUNT = 4500
NEW_COUNT = 2500
HOST_COUNT = 6
ADDED_COUNT = 60
BAZEL_LAYOUT = "cache/cas/{0}"
SCCACHE_LAYOUT = "cache/sccache/{0[0]}/{0[1]}/{0[2]}/{0}"


def write_entries(mount_point, layout, count):
    paths = [f"{mount_point}/{layout.format(os.urandom(32).hex())}" for _ in range(count)]
    for path in paths:
        write_with_parents(path, b"x")
    return paths


def count_missing_files(paths):
    return sum(not os.path.exists(path) for path in paths)


def check_behaviour(fixture):
    pool = fixture.create_pool("pool", size="384M")
    mount_points = [fixture.mount_pool(pool) for _ in range(HOST_COUNT)]
    budget = f"{(OLD_COUNT + NEW_COUNT) * 4}K"
    fixture.run_command("cache", "create", f"{mount_points[0]}/cache", "--max-size", budget)
    old_layout = BAZEL_LAYOUT if fixture.is_control else SCCACHE_LAYOUT
    old_paths = write_entries(mount_points[0], old_layout, OLD_COUNT)
    time.sleep(2)
    new_paths = write_entries(mount_points[0], BAZEL_LAYOUT, NEW_COUNT)
    time.sleep(2)
    for mount_point in mount_points:
        new_paths += write_entries(mount_point, BAZEL_LAYOUT, ADDED_COUNT)
        time.sleep(0.5)
    wait_or_fail(
        lambda: count_missing_files(old_paths + new_paths) >= HOST_COUNT * ADDED_COUNT * 9 // 10,
        60,
        "the evictions",
    )
    if missing_count := count_missing_files(new_paths):
        return f"{missing_count} new entries were evicted, and {count_missing_files(old_paths)} old"


run_test(check_behaviour)
