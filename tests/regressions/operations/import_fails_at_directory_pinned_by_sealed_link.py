#!/usr/bin/env python3
"""Version 1.1 did not pin a directory that a sealed link leaves through `..`, so its mode could be
changed. Its export must import into a pool with the same --base and --seal, except for that mode.
The source pool here lacks the link's seal, which gives the same stream. With --control, the mode is
not changed."""
import os

from harness.files import write_file
from harness.operator_cluster import run_test


def check_behaviour(fixture):
    base = fixture.get_path("base")
    for name in "usr", "opt/lib":
        os.makedirs(f"{base}/{name}")
    os.chmod(f"{base}/opt/lib", 0o755)
    write_file(f"{base}/usr/tool", b"tool")
    os.symlink("opt/lib/../../usr/tool", f"{base}/tool")
    options = "--base", base, "--seal", "usr"
    root = fixture.mount_pool(source := fixture.create_pool("source", *options))
    os.unlink(f"{root}/tool")
    write_file(f"{root}/data", b"data")
    if not fixture.is_control:
        os.chmod(f"{root}/opt/lib", 0o750)
    fixture.export_pool(source)
    target = fixture.create_pool("target", *options, "--seal", "tool")
    result = fixture.import_pool(target)
    if not os.path.exists(f"{fixture.mount_pool(target)}/data"):
        return f"import exits with {result.returncode}, and restores no file: {result.stderr}"


run_test(check_behaviour)
