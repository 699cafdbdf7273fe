#!/usr/bin/env python3
"""`fsck --repair` must replace the base image's checksum file if more than one bit of its inode is
damaged, also in the inode number, the record kind, the mode or the line number.

--control damages only the owner.
"""
import os

from harness.operator_cluster import run_test
from harness.records import INODE_KIND, find_record, write_bytes
from checksum_file_steps import create_upgraded_pool

IMMUTABLE_FLAG = 64
FIELD_OFFSETS = {"owner": 16, "number": 0, "kind": 8, "mode": 13, "line": 28}


def test(fixture):
    for field in ["owner"] if fixture.is_control else FIELD_OFFSETS:
        pool, _ = create_upgraded_pool(fixture)
        offset, record = find_record(pool, INODE_KIND, lambda record: record[10] & IMMUTABLE_FLAG)
        index = FIELD_OFFSETS[field]
        # This mask turns S_IFREG into S_IFDIR.
        write_bytes(pool, offset + index, bytes([record[index] ^ 0xC0]))
        result = fixture.run_command("fsck", "--repair", pool, check=False)
        print(result.stdout + result.stderr)
        if result.returncode != 0 or "computed new checksums" not in result.stdout:
            return f"damaged {field}: `fsck --repair` exits with {result.returncode}"
        os.unlink(pool)


run_test(test)
