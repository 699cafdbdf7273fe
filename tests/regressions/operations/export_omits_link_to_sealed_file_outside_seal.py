#!/usr/bin/env python3
"""Export and import into a pool with the same --base and --seal restore every name outside the
sealed subtrees. That includes a hard link to a sealed file in a directory that has been renamed. In
the control, that name is a separate file.
"""
import os

from harness.files import write_file
from harness.operator_cluster import run_test


def check_behaviour(fixture):
    base = fixture.get_path("base")
    os.makedirs(base + "/usr")
    os.makedirs(base + "/tools")
    write_file(base + "/usr/cc", b"compiler")
    if fixture.is_control:
        write_file(base + "/tools/cc", b"compiler")
    else:
        os.link(base + "/usr/cc", base + "/tools/cc")
    source, target = (
        fixture.create_pool(name, "--base", base, "--seal", "usr") for name in ("source", "target")
    )
    mount_point = fixture.mount_pool(source)
    os.rename(mount_point + "/tools", mount_point + "/tools-1.0")
    result = fixture.export_pool(source, check=False)
    fixture.import_pool(target, check=True)
    if result.returncode == 0 and not os.path.exists(fixture.mount_pool(target) + "/tools-1.0/cc"):
        return "export and import exit 0, but tools-1.0/cc is missing from the copy"


run_test(check_behaviour)
