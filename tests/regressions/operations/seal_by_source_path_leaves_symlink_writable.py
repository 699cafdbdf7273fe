#!/usr/bin/env python3
"""With lib -> usr/lib, `mkfs --seal BASE/lib --seal BASE/usr` must be refused, or seal the link, as
`--seal lib --seal usr` does. With --control, the paths are relative to the image."""
import os

from harness.files import read_file, write_file
from harness.operator_cluster import run_test


def check_behaviour(fixture):
    base = fixture.get_path("base")
    os.makedirs(f"{base}/usr/lib")
    write_file(f"{base}/usr/lib/tool", b"original")
    os.symlink("usr/lib", f"{base}/lib")
    prefix = "" if fixture.is_control else f"{base}/"
    pool = fixture.get_path("pool")
    options = "--size", "32M", "--base", base, "--seal", f"{prefix}lib", "--seal", f"{prefix}usr"
    if (result := fixture.run_command("mkfs", pool, *options, check=False)).returncode != 0:
        assert "cannot seal" in result.stderr and not fixture.is_control, result.stderr
        return None
    root = fixture.mount_pool(pool)
    try:
        os.unlink(f"{root}/lib")
    except OSError:
        return None
    os.mkdir(f"{root}/lib")
    write_file(f"{root}/lib/tool", b"replaced")
    return f"the sealed link was removed, and lib/tool reads {read_file(f'{root}/lib/tool')}"


run_test(check_behaviour)
