#!/usr/bin/env python3
"""A replacement must leave a private mount private, also below a shared parent.

The control has no replacement."""
import os
import subprocess

from harness.operator_cluster import run_test


def check_behaviour(fixture):
    pool = fixture.create_pool("pool")
    parent = fixture.get_path("mnt")
    os.makedirs(f"{parent}/pool")
    subprocess.run(["mount", "--bind", "--make-shared", parent, parent], check=True)
    path = fixture.mount_pool(pool, mount_point=f"{parent}/pool")
    subprocess.run(["mount", "--make-private", path], check=True)
    if not fixture.is_control:
        fixture.mount_pool(pool, "--replace", mount_point=path)
    command = ["findmnt", "--noheadings", "--output", "PROPAGATION", "--mountpoint", path]
    propagation = subprocess.check_output(command, text=True).split()
    if propagation != ["private"]:
        return f"the propagation of the mount is {propagation} instead of private"


run_test(check_behaviour)
