#!/usr/bin/env python3
"""`export` names a file with a damaged block, exits with 1, and exports all others. The control has
no damage.
"""
import mmap
import os

from harness.files import write_file
from harness.operator_cluster import run_test


def check_behaviour(fixture):
    source, target = fixture.create_pool("source"), fixture.create_pool("target")
    mount_point, content = fixture.mount_pool(source), os.urandom(4096)
    names = {str(index) for index in range(200)}
    for name in names:
        write_file(f"{mount_point}/{name}", b"intact")
    write_file(mount_point + "/damaged", content)
    if not fixture.is_control:
        with open(source, "r+b") as file, mmap.mmap(file.fileno(), 0) as memory:
            memory[memory.find(content)] ^= 1
    result = fixture.export_pool(source, check=fixture.is_control)
    if not fixture.is_control and (result.returncode != 1 or "./damaged" not in result.stderr):
        return f"export exits with {result.returncode}: {result.stderr}"
    result = fixture.import_pool(target)
    missing_names = names - set(os.listdir(fixture.mount_pool(target)))
    if result.returncode != 0 or missing_names:
        return f"{len(missing_names)} intact files are missing; import: {result.stderr}"


run_test(check_behaviour)
