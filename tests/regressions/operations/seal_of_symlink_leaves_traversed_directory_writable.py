#!/usr/bin/env python3
"""With cc -> bin/../libexec/cc, `mkfs --seal cc --seal libexec` must be refused, or keep `bin` from
being replaced, since it decides what `cc` reaches. With --control, cc -> libexec/cc."""
import os

from harness.files import read_file, write_file
from harness.operator_cluster import run_test


def check_behaviour(fixture):
    base = fixture.get_path("base")
    for name in "bin", "libexec":
        os.makedirs(f"{base}/{name}")
    write_file(f"{base}/libexec/cc", b"original")
    os.symlink("libexec/cc" if fixture.is_control else "bin/../libexec/cc", f"{base}/cc")
    pool = fixture.get_path("pool")
    options = "--size", "32M", "--base", base, "--seal", "cc", "--seal", "libexec"
    if (result := fixture.run_command("mkfs", pool, *options, check=False)).returncode != 0:
        assert "cannot seal" in result.stderr and not fixture.is_control, result.stderr
        return None
    root = fixture.mount_pool(pool)
    try:
        os.rename(f"{root}/bin", f"{root}/moved")
    except OSError:
        return None
    for name in "bin", "libexec":
        os.makedirs(f"{root}/other/{name}")
    write_file(f"{root}/other/libexec/cc", b"replaced")
    os.symlink("other/bin", f"{root}/bin")
    if (content := read_file(f"{root}/cc")) != b"original":
        return f"the sealed link now reads {content}"


run_test(check_behaviour)
