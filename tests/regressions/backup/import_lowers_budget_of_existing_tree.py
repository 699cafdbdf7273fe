#!/usr/bin/env python3
"""An import must not change the budget of a tree that has entries, and must say that it has not.

The stream's tree has a budget of 8M, and the target's one of 80M. With --control, they are equal.
"""
from harness.files import write_file
from harness.operator_cluster import run_test


def create_tree(fixture, name, max_size):
    root = fixture.mount_pool(pool := fixture.create_pool(name))
    fixture.run_command("cache", "create", f"{root}/out", "--independent", "--max-size", max_size)
    write_file(f"{root}/out/{name}", b"entry")
    return pool


def check_behaviour(fixture):
    fixture.export_pool(create_tree(fixture, "source", "80M" if fixture.is_control else "8M"))
    target = create_tree(fixture, "target", "80M")
    result = fixture.import_pool(target)
    (tree,) = fixture.get_status(target)["cache_trees"]
    if tree["max_size"] != 80 << 20:
        return f"the budget is now {tree['max_size']}"
    if (result.returncode, "budget" in result.stderr) != (not fixture.is_control,) * 2:
        return f"the import gives {result}"
    return None


run_test(check_behaviour)
