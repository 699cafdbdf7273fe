#!/usr/bin/env python3
"""An export must import into an empty pool, also if the root became a cache tree after one of its
directories. The control leaves the root an ordinary directory."""
import os

from harness.files import write_file
from harness.operator_cluster import run_test


def check_behaviour(fixture):
    source, target = fixture.create_pool("source"), fixture.create_pool("target")
    root = fixture.mount_pool(source)
    fixture.run_command("cache", "create", root + "/ccache")
    if not fixture.is_control:
        fixture.run_command("cache", "create", root)
    for index in range(100):
        write_file(f"{root}/file{index}", b"content")
    fixture.export_pool(source)
    result = fixture.import_pool(target)
    name_count = len(os.listdir(fixture.mount_pool(target)))
    if result.returncode != 0 or name_count != 101:
        return f"{name_count} of 101 names restored: {result.stderr}"


run_test(check_behaviour)
