#!/usr/bin/env python3
"""Version 1.1.0 left the index of a cache tree in a file that has only hard links outside it. This
script writes such records. After `cache create`, the tree's size limit must not apply to those
files, and their removal must not change its size. A file with a name in the tree stays in it."""
import os
import struct

from harness.files import write_file
from harness.operator_cluster import run_test
from harness.records import INODE_KIND, TREE_KIND, find_record, write_record

LINK_COUNTS = {4096: 1, 2 * 4096: 2, 3 * 4096: 40}  # By the size of the file.
SHARED_SIZE = 10 * 4096


def write_previous_records(pool):
    for size in LINK_COUNTS:
        offset, record = find_record(
            pool, INODE_KIND, lambda record: record[32:40] == struct.pack("<Q", size)
        )
        write_record(pool, offset, bytearray(record[:14] + b"\1\0" + record[16:]), 44)
    offset, record = find_record(pool, TREE_KIND, lambda record: record[9] == 0)
    write_record(pool, offset, bytearray(record[:10] + b"\0" + record[11:]), 12)


def can_append(path):
    try:
        with open(path, "ab") as file:
            file.write(b"y" * (3 << 20))
    except OSError:
        return False
    return True


def check_behaviour(fixture):
    pool = fixture.create_pool("pool", size="64M")
    root = fixture.mount_pool(pool)
    fixture.run_command("cache", "create", f"{root}/cache", "--max-size", "4M")
    for size, link_count in LINK_COUNTS.items():
        write_file(f"{root}/cache/output", b"x" * size)
        for index in range(link_count):
            os.link(f"{root}/cache/output", f"{root}/{size}-{index}")
        os.unlink(f"{root}/cache/output")
    write_file(f"{root}/cache/shared", b"x" * SHARED_SIZE)
    os.link(f"{root}/cache/shared", f"{root}/shared")
    fixture.unmount_pool(root)
    if not fixture.is_control:
        write_previous_records(pool)
    root = fixture.mount_pool(pool)
    fixture.run_command("cache", "create", f"{root}/cache")
    for size, link_count in LINK_COUNTS.items():
        if not can_append(f"{root}/{size}-0"):
            return f"an append fails for a file whose {link_count} names are outside all trees"
        os.unlink(f"{root}/{size}-0")
    if can_append(f"{root}/shared"):
        return "the size limit does not apply to a file with a name in the tree"
    os.unlink(f"{root}/cache/shared")
    write_file(f"{root}/cache/new", b"x" * SHARED_SIZE)
    fixture.unmount_pool(root)
    fixture.run_command("fsck", pool)
    if (size := fixture.get_status(pool)["cache_trees"][0]["size"]) != SHARED_SIZE:
        return f"status shows {size} bytes for a tree of {SHARED_SIZE}"


run_test(check_behaviour)
