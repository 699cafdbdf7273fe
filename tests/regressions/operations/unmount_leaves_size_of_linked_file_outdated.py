#!/usr/bin/env python3
"""The only host extends a file that has links in two cache trees, and unmounts at once. `status`
must then show the new size of both trees. With --control, each tree has a file of its own."""
import json
import os

from harness.files import write_file
from harness.operator_cluster import run_test

BLOCK_SIZE, BLOCK_COUNT = 4096, 8


def check_behaviour(fixture):
    root = fixture.mount_pool(pool := fixture.create_pool("pool"))
    paths = [f"{root}/first/file", f"{root}/second/file"]
    for path in paths:
        fixture.run_command("cache", "create", os.path.dirname(path))
    if any(tree.get("awaits_recount") for tree in fixture.get_status(pool)["cache_trees"]):
        return "status marks a new tree"
    write_file(paths[0], bytes([1]) * BLOCK_SIZE)
    if not fixture.is_control:
        os.link(*paths)
    for path in paths:
        write_file(path, bytes([1]) * BLOCK_SIZE * BLOCK_COUNT)
    fixture.unmount_pool(root)
    status = json.loads(fixture.run_command("status", pool, "--json").stdout)
    outdated_trees = [
        tree for tree in status["cache_trees"] if tree["size"] != BLOCK_SIZE * BLOCK_COUNT
    ]
    text = fixture.run_command("status", pool).stdout
    for tree in outdated_trees:
        if not tree.get("awaits_recount") or f"tree {tree['index']} may be outdated" not in text:
            return f"status shows {tree['size']} bytes, without a mark"
    assert len(status["cache_trees"]) == 2, status
    return "status marks a size as outdated" if outdated_trees else None


run_test(check_behaviour)
