#!/usr/bin/env python3
"""`cache create --max-size` must restore the eviction of a tree whose record is beyond correction.
With --control, the record is intact."""
import os

from harness.files import write_file
from harness.operator_cluster import run_test
from harness.records import TREE_KIND, damage_record
from harness.waiting import wait_until


def check_behaviour(fixture):
    for is_remote in (False, True):
        pool = fixture.create_pool(f"pool{is_remote}", size="32M")
        root = fixture.mount_pool(pool)
        fixture.run_command("cache", "create", f"{root}/cache", "--independent", "--max-size", "4M")
        fixture.unmount_pool(root)
        if not fixture.is_control:
            damage_record(pool, TREE_KIND, lambda record: record[9] == 0)
        location = fixture.serve_pool(pool)[0] if is_remote else pool
        root = fixture.mount_pool(location)
        result = fixture.run_command(
            "cache", "create", f"{root}/cache", "--max-size", "4M", check=False
        )
        if result.returncode != 0:
            return f"cache create fails: {result.stderr}"
        for index in range(20):
            write_file(f"{root}/cache/{index}", b"x" * 100 * 4096)
        if not wait_until(lambda: len(os.listdir(f"{root}/cache")) <= 12, 60):
            return "the tree exceeds its budget, and nothing is evicted"
        fixture.unmount_pool(root)
        fixture.run_command("fsck", "--repair", location)


run_test(check_behaviour, timeout=280)
