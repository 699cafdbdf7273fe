#!/usr/bin/env python3
"""`mount --move` puts a poolfs mount on top of a tmpfs that was mounted later. `mount --replace`
must accept it. With --control, the tmpfs was mounted first."""
import os
import subprocess

from harness.operator_cluster import run_test


def check_behaviour(fixture):
    pool, target = fixture.create_pool("pool"), fixture.get_path("target")
    os.mkdir(target)
    mount_command = ["mount", "-t", "tmpfs", "none", target]
    if fixture.is_control:
        subprocess.run(mount_command, check=True)
    source = fixture.mount_pool(pool)
    if not fixture.is_control:
        subprocess.run(mount_command, check=True)
    subprocess.run(["mount", "--no-mtab", "--move", source, target], check=True, timeout=10)
    try:
        fixture.mount_pool(pool, "--replace", mount_point=target)
    except RuntimeError as error:
        return f"mount --replace fails: {error}"


run_test(check_behaviour)
