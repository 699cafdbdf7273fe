#!/usr/bin/env python3
"""`prune` must not remove an empty directory that has left the pruned directory.

Another host moves the parent of many empty directories out while `prune` removes them. With
--control, it does so before `prune` starts."""
import os
import time

from harness.operator_cluster import run_test
from harness.waiting import wait_until

DIRECTORY_COUNT = 3000


def check_behaviour(fixture):
    pool = fixture.create_pool("pool")
    tree, other_tree = (fixture.mount_pool(pool) + "/cache" for _ in range(2))
    fixture.run_command("cache", "create", tree, "--independent")
    parent = f"{other_tree}/pruned/parent"
    os.makedirs(parent)
    open(f"{parent}/open-file", "w").close()
    for index in range(DIRECTORY_COUNT):
        os.mkdir(f"{parent}/directory{index}")
    time.sleep(1.1)  # The minimum age of a removed directory.
    if fixture.is_control:
        os.rename(parent, f"{other_tree}/kept")
    with open(f"{other_tree}/kept/open-file" if fixture.is_control else f"{parent}/open-file"):
        pruner = fixture.start_poolfs("prune", f"{tree}/pruned", "--max-age", "1s", "--jobs", "1")
        if not fixture.is_control:
            assert wait_until(lambda: os.stat(parent).st_nlink < DIRECTORY_COUNT + 2, 200, 0.001)
            os.rename(parent, f"{other_tree}/kept")
        names = os.listdir(f"{other_tree}/kept")
        pruner.wait(200)
    if removed_count := len(names) - len(os.listdir(f"{other_tree}/kept")):
        return f"prune has removed {removed_count} directories after their move"


run_test(check_behaviour, timeout=280)
