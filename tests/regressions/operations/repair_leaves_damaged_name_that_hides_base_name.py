#!/usr/bin/env python3
"""`fsck --repair` must remove the damaged name of a file that is not from the base image, also if
that file has replaced a base file or a base directory. The base entry must stay hidden.

--control damages only a name that the base image lacks.
"""
import os

from harness.files import read_file, write_file
from harness.operator_cluster import run_test
from harness.records import NAME_KIND, damage_record

NAMES = ("other.h", "config.h", "include", "intact.h")


def test(fixture):
    base = fixture.get_path("base")
    os.makedirs(base + "/include")
    for name in ("config.h", "intact.h", "base.h"):
        write_file(f"{base}/{name}", b"base")
    pool = fixture.create_pool("pool", "--base", base, size="64M")
    root = fixture.mount_pool(pool)
    os.rmdir(root + "/include")
    for name in NAMES:
        write_file(root + "/temporary", b"new")
        os.rename(root + "/temporary", f"{root}/{name}")
    fixture.unmount_pool(root)
    damaged_names = NAMES[:1] if fixture.is_control else NAMES[:3]
    for name in damaged_names:
        damage_record(pool, NAME_KIND, lambda record: record[40:].startswith(name.encode()))
    result = fixture.run_command("fsck", "--repair", pool, check=False)
    print(result.stdout)
    if result.returncode != 0:
        return f"`fsck --repair` exits with {result.returncode}"
    root = fixture.mount_pool(pool)
    expected = {name: b"new" for name in NAMES if name not in damaged_names} | {"base.h": b"base"}
    actual = {name: read_file(f"{root}/{name}") for name in os.listdir(root)}
    if actual != expected:
        return f"the directory has {actual} instead of {expected}"
    for name in damaged_names:
        os.mkdir(f"{root}/{name}")
    fixture.unmount_pool(root)
    result = fixture.run_command("fsck", pool, check=False)
    if result.returncode != 0:
        return f"after the names were created again, `fsck` gives: {result.stdout}"


run_test(test)
