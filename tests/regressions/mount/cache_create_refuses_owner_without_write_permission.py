#!/usr/bin/env python3
"""`cache create` needs root, or the owner of every directory (docs/guide/cache-trees.md).

A user without a sandbox owns a tree whose top directory has the mode 555, so that jobs write only
to its subdirectories, and sets its budget. With --control, the mode is 755.
"""
import shutil

from harness.files import make_directory
from harness.operator_cluster import run_test

USER_ID = 1234


def check_behaviour(fixture):
    binary = shutil.copy(fixture.binary, fixture.get_path("poolfs"))
    mount_point = fixture.mount_pool(fixture.create_pool("pool"), "--allow-other")
    owner = (USER_ID, USER_ID)
    tree = make_directory(f"{mount_point}/cache", 0o755 if fixture.is_control else 0o555, owner)
    make_directory(f"{tree}/cas", owner=owner)
    arguments = ("cache", "create", tree, "--max-size", "50M")
    result = fixture.run_command(
        *arguments, binary=binary, user=USER_ID, group=USER_ID, check=False
    )
    return f"the owner gets: {result.stderr}" if result.returncode != 0 else None


run_test(check_behaviour)
