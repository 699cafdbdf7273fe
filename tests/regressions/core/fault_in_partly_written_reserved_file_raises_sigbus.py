#!/usr/bin/env python3
"""A store into a range of fallocate() must not raise SIGBUS on a full pool.

One host, one process at a time: fallocate, the pool fills, pwrite to every second block, and then
a mapping stores into the blocks that are still unwritten. With --control the pwrite calls are left
out.
"""
import mmap
import os

from harness.library_cluster import run_test
from reserved_range_steps import BLOCK_SIZE, fill_pool, reserve_file, start_child, wait_for_child

FILE_SIZE = 4 << 20
STRIDE = 2 * BLOCK_SIZE


def store_into_unwritten_blocks(path):
    with open(path, "r+b") as file, mmap.mmap(file.fileno(), FILE_SIZE) as mapping:
        for offset in range(BLOCK_SIZE, FILE_SIZE, STRIDE):
            mapping[offset] = 1
        mapping.flush()


def load_first_byte(path):
    with open(path, "r+b") as file, mmap.mmap(file.fileno(), FILE_SIZE) as mapping:
        return None if mapping[0] in (0, ord("a")) else "wrong byte"


def find_violation(cluster, is_control):
    cluster.make_pool("--size", "128M")
    mount = cluster.start_mount("host", cluster.pool_path)
    path = f"{mount}/file"
    reserve_file(path, FILE_SIZE)
    fill_pool(mount)
    with open(path, "r+b", buffering=0) as file:
        for offset in range(0, 0 if is_control else FILE_SIZE, STRIDE):
            os.pwrite(file.fileno(), b"a" * BLOCK_SIZE, offset)
    fill_pool(mount)
    if failure := wait_for_child(start_child(load_first_byte, path)):
        return f"a load from the reserved range ends with {failure}"
    if failure := wait_for_child(start_child(store_into_unwritten_blocks, path)):
        return f"a first store into a reserved block ends with {failure}"
    return None


run_test(find_violation)
