#!/usr/bin/env python3
"""docs/operations/export.md: `tar` extracts a sealed subtree from `poolfs export --include-sealed`.
It must also extract a sealed file with a hard link outside that subtree. The control has no link.
"""
import os
import subprocess

from harness.files import write_file
from harness.operator_cluster import run_test


def check_behaviour(fixture):
    base, output_directory = fixture.get_path("base"), fixture.get_path("recovered")
    for path in (base + "/usr/bin", base + "/bin", output_directory):
        os.makedirs(path)
    write_file(base + "/usr/bin/cc", b"compiler")
    if not fixture.is_control:
        os.link(base + "/usr/bin/cc", base + "/bin/cc")
    fixture.export_pool(
        fixture.create_pool("pool", "--base", base, "--seal", "usr"), "--include-sealed"
    )
    command = ["tar", "-xpf", fixture.get_path("backup.tar"), "./usr"]
    result = subprocess.run(command, cwd=output_directory, capture_output=True, text=True)
    if not os.path.exists(output_directory + "/usr/bin/cc"):
        return f"usr/bin/cc is not recovered: {result.stderr}"


run_test(check_behaviour)
