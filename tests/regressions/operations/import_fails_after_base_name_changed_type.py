#!/usr/bin/env python3
"""An export must import into a new pool with the same --base and --seal, also if a base directory
had been replaced by a symbolic link, or a base file by a directory."""
import os

from harness.files import write_file
from harness.operator_cluster import run_test


def check_behaviour(fixture):
    base = fixture.get_path("base")
    os.makedirs(base + "/usr")
    os.makedirs(base + "/src/vendor")
    write_file(base + "/src/config", b"config")
    failures = []
    for name in ("config", "vendor"):
        source, target = (
            fixture.create_pool(name + suffix, "--base", base, "--seal", "usr") for suffix in "01"
        )
        mount_point = fixture.mount_pool(source)
        path = f"{mount_point}/src/{name}"
        if not fixture.is_control and name == "config":
            os.unlink(path)
            os.mkdir(path)
        elif not fixture.is_control:
            os.rmdir(path)
            os.symlink("../usr", path)
        os.makedirs(mount_point + "/out/objects")
        for index in range(200):
            write_file(f"{mount_point}/out/objects/{index}", b"object")
        fixture.export_pool(source)
        result = fixture.import_pool(target)
        objects = fixture.mount_pool(target) + "/out/objects"
        file_count = len(os.listdir(objects)) if os.path.isdir(objects) else 0
        if file_count != 200:
            failures.append(f"{file_count} of 200 files restored: {result.stderr.strip()}")
    return "; ".join(failures)


run_test(check_behaviour, timeout=45, command_timeout=30)
