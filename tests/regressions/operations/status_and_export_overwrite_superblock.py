#!/usr/bin/env python3
"""`status` and `export` only read a pool. They must leave it intact also if they start with
standard output or standard error closed, as in `poolfs status POOL >&-`. The control leaves both
open.
"""
import os
import subprocess

from harness.operator_cluster import run_test


def check_behaviour(fixture):
    failures = []
    for command, descriptor in ("status", 1), ("export", 2):
        pool = fixture.create_pool(command)
        with open(fixture.get_path("output"), "wb") as output:
            subprocess.run(
                [fixture.binary, command, pool],
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=subprocess.DEVNULL,
                timeout=30,
                preexec_fn=None if fixture.is_control else lambda: os.close(descriptor),
            )
        if fixture.run_command("fsck", pool, check=False).returncode != 0:
            with open(pool, "rb") as file:
                failures.append(
                    f"after `{command} {descriptor}>&-` the pool starts with {file.read(16)!r}"
                )
    return "; ".join(failures)


run_test(check_behaviour)
