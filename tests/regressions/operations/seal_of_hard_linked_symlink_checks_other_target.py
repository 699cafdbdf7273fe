#!/usr/bin/env python3
"""The symbolic link z/link -> tool has an earlier hard link a/link. `mkfs --seal a --seal z/link`
must be refused, or seal z/tool. `--seal z` with `--seal z/link` must be accepted. With --control,
a/link is a separate symbolic link."""
import os

from harness.files import read_file, write_file
from harness.operator_cluster import run_test


def check_behaviour(fixture):
    base = fixture.get_path("base")
    for name in "az":
        os.makedirs(f"{base}/{name}")
        write_file(f"{base}/{name}/tool", b"original")
    os.symlink("tool", f"{base}/z/link")
    if fixture.is_control:
        os.symlink("tool", f"{base}/a/link")
    else:
        os.link(f"{base}/z/link", f"{base}/a/link", follow_symlinks=False)

    def run_mkfs(directory):
        return fixture.run_command("mkfs", fixture.get_path(directory), "--size", "32M", "--base",
                                   base, "--seal", directory, "--seal", "z/link", check=False)

    failures = []
    if run_mkfs("a").returncode == 0:
        root = fixture.mount_pool(fixture.get_path("a"))
        if os.access(f"{root}/z/tool", os.W_OK):
            write_file(f"{root}/z/tool", b"replaced")
            failures.append(f"the sealed z/link now reads {read_file(f'{root}/z/link')}")
    if (result := run_mkfs("z")).returncode != 0:
        failures.append(f"a valid seal is refused: {result.stderr}")
    return "; ".join(failures)


run_test(check_behaviour)
