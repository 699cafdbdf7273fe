#!/usr/bin/env python3
"""`fsck --repair` must exit with 0 once each damaged base file has been removed or rewritten, and
with 1 before."""
import os
import shutil

from harness.files import read_file, write_file
from harness.operator_cluster import run_test
from harness.records import write_bytes

PATHS = ["removed", "rewritten", "directory/file", "renamed"]


def check_behaviour(fixture):
    base = fixture.get_path("base")
    os.makedirs(f"{base}/directory")
    for path in PATHS:
        write_file(f"{base}/{path}", f"content of {path}".encode())
    pool = fixture.create_pool("pool", "--base", base, size="32M")
    if not fixture.is_control:
        write_bytes(pool, read_file(pool).index(b"content of"), b"C")  # All files share this block.
    root = fixture.mount_pool(pool)
    os.unlink(f"{root}/removed")
    write_file(f"{root}/rewritten", b"new content")
    shutil.rmtree(f"{root}/directory")
    os.rename(f"{root}/renamed", f"{root}/remaining")
    fixture.unmount_pool(root)
    output = fixture.run_command("fsck", "--data", pool, check=False).stdout
    if output.count("error:") != (0 if fixture.is_control else 1):
        return f"one damaged file is left, and fsck reports: {output}"
    root = fixture.mount_pool(pool)
    os.unlink(f"{root}/remaining")
    fixture.unmount_pool(root)
    result = fixture.run_command("fsck", "--repair", pool, check=False)
    if result.returncode != 0:
        return f"no damaged file is left, and fsck reports: {result.stdout}"


run_test(check_behaviour)
