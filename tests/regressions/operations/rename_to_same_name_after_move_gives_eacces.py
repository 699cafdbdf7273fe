#!/usr/bin/env python3
"""rename(x, x) must succeed without write permission, also after another host has moved x.

The control has no move."""
import os
import subprocess

from harness.operator_cluster import run_test


def check_behaviour(fixture):
    pool = fixture.create_pool("pool")
    os.chmod(fixture.directory, 0o755)
    first, second = (fixture.mount_pool(pool, "--allow-other") for _ in range(2))
    os.mkdir(f"{first}/parent", 0o555)
    if fixture.is_control:
        os.mkdir(f"{first}/parent/moved")
    else:
        os.mkdir(f"{first}/moved")
        os.rename(f"{second}/moved", f"{second}/parent/moved")
    # Unlike mv, this looks the name up only within rename().
    program = "rename($ARGV[0], $ARGV[0]) or die $!"
    command = ["perl", "-e", program, f"{first}/parent/moved"]
    result = subprocess.run(command, user=4321, capture_output=True, text=True, timeout=30)
    if result.returncode != 0:
        return f"the rename fails: {result.stderr}"


run_test(check_behaviour)
