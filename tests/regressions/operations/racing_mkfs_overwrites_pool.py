#!/usr/bin/env python3
"""Of several `mkfs` commands without --force for one empty file, only one succeeds. The control
runs them in turn.
"""
from harness.files import write_file
from harness.operator_cluster import run_test


def check_behaviour(fixture):
    pool = fixture.get_path("pool")
    for _ in range(10 if fixture.is_control else 100):
        write_file(pool, b"")
        commands = []
        for _ in range(6):
            commands.append(fixture.start_poolfs("mkfs", pool, "--size=16M"))
            if fixture.is_control:
                commands[-1].wait()
        success_count = [command.wait() for command in commands].count(0)
        if success_count != 1:
            return f"{success_count} commands have succeeded"


run_test(check_behaviour)
