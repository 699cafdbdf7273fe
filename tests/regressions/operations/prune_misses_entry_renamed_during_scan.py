#!/usr/bin/env python3
"""prune --created-by must not exit with 0 while a matching entry remains.

Another host renames 20 entries once, in their directory, while prune scans it.
The control renames them before prune starts."""
import os
import time

from harness.files import read_file, write_file
from harness.operator_cluster import run_test

ENTRY_COUNT = 20000
RENAME_COUNT = 20


def rename_entries(directory, names):
    for name in names:
        try:
            os.rename(f"{directory}/{name}", f"{directory}/{name}-renamed")
        except FileNotFoundError:
            pass
        time.sleep(0.01)


def check_behaviour(fixture):
    pool = fixture.create_pool("pool", size="512M")
    tree, other_tree = (fixture.mount_pool(pool) + "/cache" for _ in range(2))
    fixture.run_command("cache", "create", tree, "--independent")
    for index in range(ENTRY_COUNT):
        write_file(f"{tree}/entry{index}", b"poisoned")
    names = os.listdir(tree)[-RENAME_COUNT:]
    if fixture.is_control:
        rename_entries(other_tree, names)
    pruner = fixture.start_poolfs("prune", tree, "--created-by", "0", "--jobs", "1")
    if not fixture.is_control:
        rename_entries(other_tree, names)
    exit_status = pruner.wait(80)
    remaining_names = os.listdir(tree)
    if exit_status == 0 and remaining_names:
        return (
            f"prune exits with 0, and {len(remaining_names)} matching entries remain: "
            f"{read_file(pruner.log_path).decode()}"
        )


run_test(check_behaviour)
