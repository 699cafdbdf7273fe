#!/usr/bin/env python3
"""Names of renamed base files are damaged. `fsck --repair` must end with a consistent pool. It
restores a name that the base image has for the same inode, and gives no name another file's
content. With --control, nothing is damaged.
"""
import os

from harness.files import read_file, write_file
from harness.operator_cluster import run_test
from harness.records import NAME_KIND, damage_record

RENAMES = (
    ("returned.h", "temporary"),
    ("temporary", "returned.h"),
    ("include", "temporary"),
    ("temporary", "include"),
    ("moved.h", "new-name.h"),
    ("replaced.h", "backup.h"),
)
DAMAGED_NAMES = ("returned.h", "include", "new-name.h", "backup.h", "replaced.h")


def test(fixture):
    base = fixture.get_path("base")
    os.makedirs(base + "/include")
    for name in ("returned.h", "moved.h", "replaced.h", "include/inner.h"):
        write_file(f"{base}/{name}", name.encode())
    pool = fixture.create_pool("pool", "--base", base, size="64M")
    root = fixture.mount_pool(pool)
    for source, target in RENAMES:
        os.rename(f"{root}/{source}", f"{root}/{target}")
    write_file(root + "/replaced.h", b"new")
    fixture.unmount_pool(root)
    for name in () if fixture.is_control else DAMAGED_NAMES:
        damage_record(pool, NAME_KIND, lambda record: record[40:].startswith(name.encode()))
    result = fixture.run_command("fsck", "--repair", pool, check=False)
    print(result.stdout)
    if result.returncode != 0:
        return f"`fsck --repair` exits with {result.returncode}"
    root = fixture.mount_pool(pool)
    expected_names = set(DAMAGED_NAMES if fixture.is_control else DAMAGED_NAMES[:2])
    if (names := set(os.listdir(root))) != expected_names:
        return f"the directory has {names} instead of {expected_names}"
    for name in ("returned.h", "include/inner.h"):
        if (content := read_file(f"{root}/{name}")) != name.encode():
            return f"{name} has the content {content}"


run_test(test)
