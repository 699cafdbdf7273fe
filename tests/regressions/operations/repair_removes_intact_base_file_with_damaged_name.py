#!/usr/bin/env python3
"""A base file is renamed and renamed back, and its name record is then damaged. `fsck --repair` may
leave that record, or end with a consistent pool. It must not hide the intact base file behind a
whiteout and leave an error that no repair removes. With --control, a new file has that name.
"""
import os

from harness.files import write_file
from harness.operator_cluster import run_test
from harness.records import NAME_KIND, damage_record


def test(fixture):
    base = fixture.get_path("base")
    os.mkdir(base)
    write_file(base + "/config.h", b"base")
    pool = fixture.create_pool("pool", "--base", base, size="64M")
    root = fixture.mount_pool(pool)
    if fixture.is_control:
        write_file(root + "/temporary", b"new")
    else:
        os.rename(root + "/config.h", root + "/temporary")
    os.rename(root + "/temporary", root + "/config.h")
    fixture.unmount_pool(root)
    damage_record(pool, NAME_KIND, lambda record: record[40:].startswith(b"config.h"))
    for _ in range(2):
        result = fixture.run_command("fsck", "--repair", pool, check=False)
        print(result.stdout)
    root = fixture.mount_pool(pool)
    try:
        os.stat(root + "/config.h")
    except FileNotFoundError:
        if result.returncode != 0:
            return f"the base file is removed, and `fsck --repair` exits with {result.returncode}"
    except OSError as error:
        print(error)


run_test(test)
