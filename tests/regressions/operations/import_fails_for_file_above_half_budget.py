#!/usr/bin/env python3
"""An export must import into an equal pool, also if a cache tree holds a file that is no cache
entry and exceeds half of a budget that was set after the file had been written.
"""
import os

from harness.files import write_file
from harness.operator_cluster import run_test


def check_behaviour(fixture):
    source, target = fixture.create_pool("source"), fixture.create_pool("target")
    mount_point = fixture.mount_pool(source)
    os.mkdir(mount_point + "/cache")
    write_file(mount_point + "/cache/toolchain.tar", os.urandom(12 << 20))
    fixture.run_command(
        "cache",
        "create",
        mount_point + "/cache",
        "--max-size",
        "40M" if fixture.is_control else "20M",
    )
    os.makedirs(mount_point + "/out/objects")
    for index in range(10000):
        write_file(f"{mount_point}/out/objects/{index}", b"")
    fixture.export_pool(source)
    result = fixture.import_pool(target)
    restored = fixture.mount_pool(target)
    if not os.path.exists(restored + "/cache/toolchain.tar"):
        return (
            f"toolchain.tar is missing, and {len(os.listdir(restored + '/out/objects'))} of 10000"
            f" other files are restored; exit status {result.returncode}: {result.stderr}"
        )


run_test(check_behaviour, timeout=45, command_timeout=30)
