#!/usr/bin/env python3
"""A range of fallocate() in a cache tree with a budget must be writable on a full pool.

One host, no fault. Files outside the tree fill the pool after the fallocate(). A second file is
written through a mapping whose pages were all stored into before the pool filled. With --control
the tree has no budget.
"""
import mmap
import os

from harness.library_cluster import run_test
from reserved_range_steps import fill_pool, reserve_file

FILE_SIZE = 8 << 20
WRITE_SIZE = 1 << 20


def write_reserved_blocks(path):
    with open(path, "r+b", buffering=0) as file:
        for offset in range(0, FILE_SIZE, WRITE_SIZE):
            try:
                os.pwrite(file.fileno(), b"a" * WRITE_SIZE, offset)
            except OSError as error:
                return f"the first write to the reserved block at offset {offset} fails: {error}"
    return None


def save_stores(file, mapping):
    try:
        mapping.flush()
    except OSError as error:
        lost_count = FILE_SIZE - os.pread(file.fileno(), FILE_SIZE, 0).count(b"a")
        return f"msync of reserved blocks fails: {error}; {lost_count} stored bytes are lost"
    return None


def find_violation(cluster, is_control):
    cluster.make_pool("--size", "128M")
    mount = cluster.start_mount("host", cluster.pool_path)
    budget = [] if is_control else ["--max-size", "64M"]
    written_path, mapped_path = f"{mount}/written/output", f"{mount}/mapped/output"
    for path in (written_path, mapped_path):
        cluster.run_command("cache", "create", os.path.dirname(path), *budget)
        reserve_file(path, FILE_SIZE)
    with open(mapped_path, "r+b") as file, mmap.mmap(file.fileno(), FILE_SIZE) as mapping:
        mapping.write(b"a" * FILE_SIZE)
        fill_pool(mount)
        failures = [save_stores(file, mapping), write_reserved_blocks(written_path)]
    return "; ".join(filter(None, failures)) or None


run_test(find_violation)
