#!/usr/bin/env python3
"""Once its writers have stopped, a tree must report its true size, and keep its budget.

Four remote hosts turn eight small trees over, so that recounts overlap with their writes. With
--control, the trees have no budget to exceed."""
import itertools
import multiprocessing
import os
import time

from harness.files import write_file
from harness.operator_cluster import run_test
from harness.waiting import wait_until

BLOCK_COUNTS = [1, 2, 1, 4, 1, 8, 13, 3]
BUDGET = 2 << 20
WRITE_DURATION = 7


def write_entries(root, max_count):
    deadline = time.monotonic() + WRITE_DURATION
    for index in itertools.takewhile(lambda _: time.monotonic() < deadline, range(max_count)):
        for tree_index, block_count in enumerate(BLOCK_COUNTS):
            write_file(f"{root}/{tree_index}/{os.getpid()}-{index}", b"x" * 4096 * block_count)


def check_behaviour(fixture):
    pool, _ = fixture.serve_pool(fixture.create_pool("pool", size="256M"))
    roots = [fixture.mount_pool(pool) for _ in range(4)]
    trees = [f"{roots[0]}/{index}" for index in range(len(BLOCK_COUNTS))]
    for tree in trees:
        fixture.run_command("cache", "create", tree, "--independent", "--max-size", str(BUDGET))

    def list_wrong_sizes():
        """Returns pairs of a reported and a true size."""
        reported = [tree["size"] for tree in fixture.get_status(pool)["cache_trees"]]
        actual = [len(os.listdir(tree)) * 4096 * count for tree, count in zip(trees, BLOCK_COUNTS)]
        return [pair for pair in zip(reported, actual) if pair[0] != pair[1] or pair[1] > BUDGET]

    for _ in range(2):
        with multiprocessing.Pool(len(roots)) as writers:
            max_count = 4 if fixture.is_control else 10**6
            writers.starmap(write_entries, [(root, max_count) for root in roots])
        if not wait_until(lambda: not list_wrong_sizes(), 100, 0.5):
            return f"the reported and true sizes are {list_wrong_sizes()}"


run_test(check_behaviour, timeout=280)
