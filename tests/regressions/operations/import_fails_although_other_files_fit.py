#!/usr/bin/env python3
"""An import into a smaller pool must evict cache entries for the other files, also from a tree that
has less than half of the pool. The control has no entries.
"""
import os

from harness.files import read_file, write_file
from harness.operator_cluster import run_test


def check_behaviour(fixture):
    source = fixture.create_pool("source", size="512M")
    target = fixture.create_pool("target")
    capacity = fixture.get_status(target)["space"]["data_blocks"]["capacity"] * 4096
    mount_point = fixture.mount_pool(source)
    fixture.run_command(
        "cache", "create", mount_point + "/cache", "--independent", "--max-size=100%"
    )
    for index in range(0 if fixture.is_control else 1000):
        write_file(f"{mount_point}/cache/{index}", os.urandom(128 << 10))
    content = os.urandom(capacity // 50)
    names = [f"file{index}" for index in range(40)]
    for name in names:
        write_file(f"{mount_point}/{name}", content)
        # Files with several links are the last in the stream.
        os.link(f"{mount_point}/{name}", f"{mount_point}/{name}.link")
    fixture.export_pool(source)
    result = fixture.import_pool(target)
    if result.returncode != 0:
        return f"files with 80% of the capacity do not fit: {result.stderr}"
    copy = fixture.mount_pool(target)
    return any(read_file(f"{copy}/{name}") != content for name in names) and "a file differs"


run_test(check_behaviour)
