#!/usr/bin/env python3
"""With link -> z/tool, and z/tool a hard link of a/tool, `mkfs --seal a --seal link` must be
refused, or pin z. With --control, z/tool is a separate file."""
import os

from harness.files import read_file, write_file
from harness.operator_cluster import run_test


def check_behaviour(fixture):
    base = fixture.get_path("base")
    for name in "az":
        os.makedirs(f"{base}/{name}")
    write_file(f"{base}/a/tool", b"original")
    if fixture.is_control:
        write_file(f"{base}/z/tool", b"original")
    else:
        os.link(f"{base}/a/tool", f"{base}/z/tool")
    os.symlink("z/tool", f"{base}/link")
    pool = fixture.get_path("pool")
    options = "--size", "32M", "--base", base, "--seal", "a", "--seal", "link"
    if (result := fixture.run_command("mkfs", pool, *options, check=False)).returncode != 0:
        assert "cannot seal" in result.stderr, result.stderr
        return None
    root = fixture.mount_pool(pool)
    try:
        os.rename(f"{root}/z", f"{root}/moved")
    except OSError:
        return None
    os.mkdir(f"{root}/z")
    write_file(f"{root}/z/tool", b"replaced")
    return f"the sealed link now reads {read_file(f'{root}/link')}"


run_test(check_behaviour)
