#!/usr/bin/env python3
"""A replacement must keep the propagation type of a mount: shared below a private parent, as
`docker run -v DIR:DIR:rshared` needs it, and unbindable. The control has no replacement."""
import os
import subprocess

from harness.operator_cluster import run_test


def read_propagation(path):
    command = ["findmnt", "--noheadings", "--output", "PROPAGATION", "--mountpoint", path]
    return subprocess.check_output(command, text=True).split()


def check_behaviour(fixture):
    pool = fixture.create_pool("pool")
    failures = []
    for parent_type, mount_type in (
        ("private", "shared"),
        ("shared", "unbindable"),
        ("private", "unbindable"),
        ("shared", "shared"),
    ):
        parent = fixture.get_path(f"{parent_type}-{mount_type}")
        os.makedirs(f"{parent}/pool")
        subprocess.run(["mount", "--bind", f"--make-{parent_type}", parent, parent], check=True)
        path = fixture.mount_pool(pool, mount_point=f"{parent}/pool")
        subprocess.run(["mount", f"--make-{mount_type}", path], check=True)
        expected = read_propagation(path)
        if not fixture.is_control:
            fixture.mount_pool(pool, "--replace", mount_point=path)
        if (actual := read_propagation(path)) != expected:
            failures.append(f"below a {parent_type} parent, {expected} became {actual}")
    return "; ".join(failures)


run_test(check_behaviour)
