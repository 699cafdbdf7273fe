#!/usr/bin/env python3
"""A file has a damaged name in a cache tree, and a hard link outside it. After `fsck --repair` has
removed that name, the file must have one link, and must not count for the tree."""
import os

from harness.files import write_file
from harness.operator_cluster import run_test
from harness.records import NAME_KIND, damage_record


def check_behaviour(fixture):
    pool = fixture.create_pool("pool", size="32M")
    root = fixture.mount_pool(pool)
    fixture.run_command("cache", "create", f"{root}/cache", "--max-size", "4M")
    write_file(f"{root}/cache/damaged-name", b"x" * 8192)
    os.link(f"{root}/cache/damaged-name", f"{root}/link")
    if fixture.is_control:
        os.unlink(f"{root}/cache/damaged-name")
    fixture.unmount_pool(root)
    if not fixture.is_control:
        damage_record(pool, NAME_KIND, lambda record: b"damaged-name" in record)
    fixture.run_command("fsck", "--repair", pool)
    if size := fixture.get_status(pool)["cache_trees"][0]["size"]:
        return f"status shows {size} bytes for an empty tree"
    root = fixture.mount_pool(pool)
    if (link_count := os.stat(f"{root}/link").st_nlink) != 1:
        return f"the file has a link count of {link_count}"
    try:
        write_file(f"{root}/link", b"y" * (3 << 20))
    except OSError as error:
        return f"a write outside all trees gives {error.strerror}"


run_test(check_behaviour)
