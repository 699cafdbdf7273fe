#!/usr/bin/env python3
"""A tree within its budget keeps every entry in a copy, also if it has files with holes, and also
after a second import. The control has no holes.
"""
import os
import time

from harness.files import write_file
from harness.operator_cluster import run_test

ENTRY_COUNT = 100


def check_behaviour(fixture):
    source, target = (fixture.create_pool(name, size="256M") for name in ("source", "target"))
    cache = fixture.mount_pool(source) + "/cache"
    fixture.run_command("cache", "create", cache, "--independent", "--max-size=16M")
    for index in range(ENTRY_COUNT):
        write_file(f"{cache}/{index}", os.urandom(128 << 10))
        if not fixture.is_control:
            os.truncate(f"{cache}/{index}", 1 << 20)
    fixture.export_pool(source)
    if len(os.listdir(cache)) != ENTRY_COUNT:
        raise RuntimeError("the source has evicted entries")
    copy = fixture.mount_pool(target) + "/cache"
    for _ in range(2):
        fixture.import_pool(target, check=True)
        fixture.run_command("cache", "create", copy)
        time.sleep(2)
        if len(os.listdir(copy)) != ENTRY_COUNT:
            return f"the copy has {len(os.listdir(copy))} of {ENTRY_COUNT} entries"


run_test(check_behaviour)
