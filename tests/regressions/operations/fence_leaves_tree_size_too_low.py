#!/usr/bin/env python3
"""The only host writes into a cache tree, and is killed before it has reported that. After `poolfs
fence`, `status` must show the size of the tree. With --control, the host unmounts instead."""
import json
import signal

from harness.files import write_file
from harness.operator_cluster import run_test

FILE_COUNT, FILE_SIZE = 8, 4096


def check_behaviour(fixture):
    root = fixture.mount_pool(pool := fixture.create_pool("pool"))
    fixture.run_command("cache", "create", f"{root}/cache")
    for index in range(FILE_COUNT):
        write_file(f"{root}/cache/{index}", bytes([1]) * FILE_SIZE)
    if fixture.is_control:
        fixture.unmount_pool(root)
    else:
        fixture.unmount_pool(root, signal.SIGKILL)
        fixture.run_command("fence", pool, "0")
    status = json.loads(fixture.run_command("status", pool, "--json").stdout)
    (tree,) = status["cache_trees"]
    if (tree["file_count"], tree["size"]) != (FILE_COUNT, FILE_COUNT * FILE_SIZE):
        return f"the tree has {FILE_COUNT} files, but status shows {tree}"
    assert not status["hosts"], status["hosts"]


run_test(check_behaviour)
