#!/usr/bin/env python3
"""`mkfs --seal BASE/z/tool` must pin the directory z, also if the file has an earlier hard link
a/tool. With --control, the file has one link."""
import errno
import os

from harness.files import read_file, write_file
from harness.operator_cluster import run_test


def check_behaviour(fixture):
    base = fixture.get_path("base")
    for name in "az":
        os.makedirs(f"{base}/{name}")
    write_file(f"{base}/z/tool", b"original")
    if not fixture.is_control:
        os.link(f"{base}/z/tool", f"{base}/a/tool")
    pool = fixture.create_pool("pool", "--base", base, "--seal", f"{base}/z/tool")
    root = fixture.mount_pool(pool)
    try:
        os.rename(f"{root}/z", f"{root}/moved")
    except OSError as error:
        assert error.errno == errno.EBUSY, error
        return None
    os.mkdir(f"{root}/z")
    write_file(f"{root}/z/tool", b"replaced")
    return f"the sealed path z/tool now has the content {read_file(f'{root}/z/tool')}"


run_test(check_behaviour)
