#!/usr/bin/env python3
"""`fsck --repair` must free a file with a damaged extent node, also after an `rm` of it.

Expected: the repair exits with 0, so that no block is leaked. --control leaves the removal to
the repair.
"""
import os
import struct

from harness.files import read_file
from harness.operator_cluster import run_test
from harness.records import INODE_KIND, find_record, write_bytes

EXTENT_COUNT = 600
FILE_SIZE = 5000001


def find_first_extent_node(pool):
    _, inode = find_record(
        pool, INODE_KIND, lambda record: struct.unpack_from("<Q", record, 32)[0] == FILE_SIZE
    )
    assert inode[11] > 0, "the extent tree has no node"
    (target,) = struct.unpack_from("<Q", inode, 88)
    image = read_file(pool)
    record_heap = (4096 + struct.unpack_from("<Q", image, 136)[0] + 4095) // 4096 * 4096
    data_heap = (record_heap + struct.unpack_from("<Q", image, 168)[0] * 192 + 4095) // 4096 * 4096
    unit = target & 0x7FFFFFFF
    return data_heap + unit * 4096 if target >> 31 & 1 else record_heap + unit * 192


def test(fixture):
    pool = fixture.create_pool("pool", size="64M")
    root = fixture.mount_pool(pool)
    with open(root + "/file", "wb", 0) as file:
        for index in range(EXTENT_COUNT):
            os.pwrite(file.fileno(), b"x", index * 8192)
        file.truncate(FILE_SIZE)
    fixture.unmount_pool(root)
    offset = find_first_extent_node(pool) + 9
    write_bytes(pool, offset, bytes([read_file(pool)[offset] ^ 0xFF]))
    if not fixture.is_control:
        root = fixture.mount_pool(pool)
        os.unlink(root + "/file")
        fixture.unmount_pool(root)
    result = fixture.run_command("fsck", "--repair", pool, check=False)
    print(result.stdout)
    if result.returncode != 0:
        return f"`fsck --repair` exits with {result.returncode}"


run_test(test)
