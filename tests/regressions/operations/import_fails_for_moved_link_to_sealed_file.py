#!/usr/bin/env python3
"""A base directory with a hard link to a sealed file is renamed. An export with --include-sealed
must import into a pool with the same --base and --seal. With --control, that name is a separate
file."""
import os

from harness.files import read_file, write_file
from harness.operator_cluster import run_test


def check_behaviour(fixture):
    base = fixture.get_path("base")
    for name in "usr", "opt":
        os.makedirs(f"{base}/{name}")
    write_file(f"{base}/usr/tool", b"tool")
    if fixture.is_control:
        write_file(f"{base}/opt/tool", b"tool")
    else:
        os.link(f"{base}/usr/tool", f"{base}/opt/tool")
    source, target = (fixture.create_pool(name, "--base", base, "--seal", "usr") for name in "ab")
    root = fixture.mount_pool(source)
    os.rename(f"{root}/opt", f"{root}/moved")
    fixture.export_pool(source, "--include-sealed")
    if (result := fixture.import_pool(target)).returncode != 0:
        return f"import exited with {result.returncode}: {result.stderr}"
    if read_file(f"{fixture.mount_pool(target)}/moved/tool") != b"tool":
        return "moved/tool has wrong content"


run_test(check_behaviour)
