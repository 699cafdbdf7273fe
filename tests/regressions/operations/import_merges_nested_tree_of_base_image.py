#!/usr/bin/env python3
"""`export` and `import` keep cache trees and their budgets, also into a pool with the same --base.
A tree without a budget inside another tree must stay separate, so that no host evicts its entries.
In the control, the directories are not part of the base image. With --budget, the inner tree has a
budget.
"""
import os
import sys
import time

from harness.files import write_file
from harness.operator_cluster import run_test

ENTRY_COUNT = 200
ENTRY_SIZE = 100 << 10


def check_behaviour(fixture):
    base = fixture.get_path("base")
    os.makedirs(base + ("/other" if fixture.is_control else "/cache/releases"))
    source, target = (fixture.create_pool(name, "--base", base) for name in ("source", "target"))
    mount_point = fixture.mount_pool(source)
    inner_options = ["--max-size", "50M"] if "--budget" in sys.argv else []
    fixture.run_command("cache", "create", mount_point + "/cache/releases", *inner_options)
    fixture.run_command("cache", "create", mount_point + "/cache", "--max-size", "4M")
    os.mkdir(mount_point + "/cache/releases/cas")
    for index in range(ENTRY_COUNT):
        write_file(f"{mount_point}/cache/releases/cas/{index:064x}", os.urandom(ENTRY_SIZE))
    time.sleep(3)
    if len(os.listdir(mount_point + "/cache/releases/cas")) != ENTRY_COUNT:
        raise RuntimeError("the source pool has evicted from the inner tree")
    fixture.export_pool(source)
    result = fixture.import_pool(target)
    if result.returncode != 0:
        return f"import exits {result.returncode}: {result.stderr}"
    copy = fixture.mount_pool(target)
    write_file(copy + "/cache/file", b"x")
    time.sleep(5)
    count = len(os.listdir(copy + "/cache/releases/cas"))
    tree_counts = [len(fixture.get_status(pool)["cache_trees"]) for pool in (source, target)]
    if count != ENTRY_COUNT or tree_counts[0] != tree_counts[1]:
        return (
            f"import exits 0, but the copy has {tree_counts[1]} of {tree_counts[0]} trees, and"
            f" {count} of {ENTRY_COUNT} entries of the tree without a budget"
        )


run_test(check_behaviour)
