#!/usr/bin/env python3
"""A bind mount hides a matching entry in a cache tree without subdirectories. `prune --created-by`
on its root must remove the entry or exit with 1. With --control, the tree has a subdirectory."""
import os
import subprocess

from harness.files import write_file
from harness.operator_cluster import run_test


def check_behaviour(fixture):
    root = fixture.mount_pool(fixture.create_pool("pool"))
    fixture.run_command("cache", "create", "--independent", tree := f"{root}/tree")
    if fixture.is_control:
        os.mkdir(f"{tree}/ac")
    write_file(entry := f"{tree}/entry", b"poisoned")
    write_file(source := fixture.get_path("source"), b"")
    subprocess.run(["mount", "--bind", source, entry], check=True)
    result = fixture.run_command("prune", tree, "--created-by", "0", check=False)
    subprocess.run(["umount", entry], check=False)
    if result.returncode == 0 and os.path.exists(entry):
        return "prune exits with 0 and leaves the matching entry"


run_test(check_behaviour)
