#!/usr/bin/env python3
"""`cache create` must repeat, raise or remove a budget while a job's sandbox runs.

The guides call a repetition safe, and refuse only what would make a mount's files evictable. A
sandbox of an ordinary user has a writable bind mount of one directory of a tree with a budget. No
command of root makes a further file evictable. With --control, that directory is outside the tree.
"""
import os
import subprocess

from harness.files import make_directory
from harness.operator_cluster import run_test
from harness.verdict import SetupError

USER_ID = 1234


def check_behaviour(fixture):
    mount_point = fixture.mount_pool(fixture.create_pool("pool"), "--allow-other")
    tree = f"{mount_point}/cache"
    fixture.run_command("cache", "create", tree, "--max-size", "50M")
    directory = make_directory(os.path.join(mount_point if fixture.is_control else tree, "ccache"))
    script = 'mount --bind "$0" "$0" && echo ready && exec sleep 60'
    job = fixture.start_program(
        ["unshare", "--map-root-user", "--mount", "sh", "-c", script, directory],
        stdout=subprocess.PIPE,
        user=USER_ID,
        group=USER_ID,
    )
    if job.stdout.readline() != b"ready\n":
        raise SetupError("the sandbox has not started")
    errors = {}
    for budget in "50M", "60M", "none":
        result = fixture.run_command("cache", "create", tree, "--max-size", budget, check=False)
        if result.returncode != 0:
            errors[budget] = result.stderr
    return errors and f"--max-size fails with {list(errors)}: {errors.popitem()[1]}"


run_test(check_behaviour)
