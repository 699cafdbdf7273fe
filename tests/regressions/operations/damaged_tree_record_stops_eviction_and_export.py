#!/usr/bin/env python3
"""A damaged record of one cache tree must not stop the eviction of another, or `export`. `status`
must report it, and `rmdir` must remove it. A damaged usage record must be rebuilt, by a host and by
`fsck --repair`. Each case runs on a mapped pool and through a server."""
import itertools
import json
import os

from harness.files import read_file, write_file
from harness.operator_cluster import run_test
from harness.records import TREE_KIND, damage_record
from harness.waiting import wait_until

FILE_SIZE = 100 * 4096


def create_damaged_pool(fixture, is_remote, tree_index, is_usage_record):
    pool = fixture.create_pool(f"pool{len(fixture.processes)}", size="32M")
    root = fixture.mount_pool(pool)
    fixture.run_command("cache", "create", f"{root}/unused")
    fixture.run_command("cache", "create", f"{root}/cache", "--independent", "--max-size", "4M")
    write_file(f"{root}/cache/entry", b"saved content".ljust(FILE_SIZE))
    fixture.unmount_pool(root)
    if not fixture.is_control:
        damage_record(
            pool, TREE_KIND, lambda record: (record[0], record[9]) == (tree_index, is_usage_record)
        )
    return fixture.serve_pool(pool)[0] if is_remote else pool


def check_use(fixture, pool):
    result = fixture.export_pool(pool, check=False)
    if b"saved content" not in read_file(fixture.get_path("backup.tar")):
        return f"export writes no file: {result.stderr}"
    status = fixture.run_command("status", pool, "--json", check=False)
    if len(json.loads(status.stdout)["cache_trees"]) != 2:
        return "status does not list both trees"
    for command in (result, status):
        if not fixture.is_control and (command.returncode != 1 or "damaged" not in command.stderr):
            return f"{command.args[1]} does not report the damage"
    root = fixture.mount_pool(pool)
    for index in range(20):
        write_file(f"{root}/cache/{index}", b"x" * FILE_SIZE)
    if not wait_until(lambda: len(os.listdir(f"{root}/cache")) <= 12, 60):
        return "the tree exceeds its budget, and nothing is evicted"
    os.rmdir(f"{root}/unused")
    fixture.unmount_pool(root)
    fixture.run_command("fsck", "--repair", pool)


def check_repair(fixture, pool):
    result = fixture.run_command("fsck", "--repair", pool, check=False)
    if result.returncode != 0:
        return f"fsck --repair does not rebuild the usage record: {result.stdout}"
    if (size := fixture.get_status(pool)["cache_trees"][1]["size"]) != FILE_SIZE:
        return f"the repaired tree has a size of {size}"


def check_behaviour(fixture):
    cases = [
        (check_use, 1, True),
        (check_use, 1, False),
        (check_use, 2, True),
        (check_repair, 2, True),
    ]
    for is_remote, (check, *damage) in itertools.product((False, True), cases):
        if failure := check(fixture, create_damaged_pool(fixture, is_remote, *damage)):
            return f"{is_remote=}, {damage=}: {failure}"


run_test(check_behaviour, timeout=280)
