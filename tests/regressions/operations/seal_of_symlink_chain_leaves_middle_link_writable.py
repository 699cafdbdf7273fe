#!/usr/bin/env python3
"""With cc -> gcc -> gcc-12, `mkfs --seal cc --seal gcc-12` must be refused, or seal gcc, which is
the target of cc. Likewise for lib -> current/lib with current -> v1. With --control, each link
names its final target."""
import os

from harness.files import read_file, write_file
from harness.operator_cluster import run_test


def check_behaviour(fixture):
    base = fixture.get_path("base")
    os.makedirs(f"{base}/v1/lib")
    write_file(f"{base}/gcc-12", b"original")
    write_file(f"{base}/v1/lib/tool", b"original")
    os.symlink("gcc-12", f"{base}/gcc")
    os.symlink("v1", f"{base}/current")
    os.symlink("gcc-12" if fixture.is_control else "gcc", f"{base}/cc")
    os.symlink("v1/lib" if fixture.is_control else "current/lib", f"{base}/lib")
    failures = []
    for link, target, middle_link, path, replacement in (
        ("cc", "gcc-12", "gcc", "cc", "gcc"),
        ("lib", "v1/lib", "current", "lib/tool", "current/lib/tool"),
    ):
        pool = fixture.get_path(f"pool-{link}")
        options = "--size", "32M", "--base", base, "--seal", link, "--seal", target
        if (result := fixture.run_command("mkfs", pool, *options, check=False)).returncode != 0:
            assert "cannot seal" in result.stderr and not fixture.is_control, result.stderr
            continue
        root = fixture.mount_pool(pool)
        try:
            os.unlink(f"{root}/{middle_link}")
        except OSError:
            continue
        os.makedirs(os.path.dirname(f"{root}/{replacement}"), exist_ok=True)
        write_file(f"{root}/{replacement}", b"replaced")
        if (content := read_file(f"{root}/{path}")) != b"original":
            failures.append(f"with --seal {link} --seal {target}, {path} reads {content}")
    return "; ".join(failures)


run_test(check_behaviour)
