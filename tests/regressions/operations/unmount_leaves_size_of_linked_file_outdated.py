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
    write_file(paths[0], bytes([1]) * BLOCK_SIZE)
    if not fixture.is_control:
        os.link(*paths)
    for path in paths:
        write_file(path, bytes([1]) * BLOCK_SIZE * BLOCK_COUNT)
    fixture.unmount_pool(root)
    status = json.loads(fixture.run_command("status", pool, "--json").stdout)
    sizes = [tree["size"] for tree in status["cache_trees"]]
    if sizes != [BLOCK_SIZE * BLOCK_COUNT] * 2:
        return f"each tree has {BLOCK_SIZE * BLOCK_COUNT} bytes, but status shows {sizes}"


run_test(check_behaviour)
