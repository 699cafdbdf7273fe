#!/usr/bin/env python3
"""After `fsck --repair` has freed a checksum file with a damaged inode, and its block has been
reused, a running mount must read intact base files, and `fsck --data` must still detect damaged
ones. With --control, the inode is not damaged."""
from harness.files import read_file
from harness.operator_cluster import run_test
from harness.records import INODE_KIND, damage_record, write_bytes
from checksum_file_steps import (
    CHECKSUM_FILE_SIZE,
    CONTENT,
    create_upgraded_pool,
    is_base_file_readable,
)


def check_behaviour(fixture):
    pool, offset = create_upgraded_pool(fixture)
    root = fixture.mount_pool(pool)
    if not fixture.is_control:
        size = CHECKSUM_FILE_SIZE.to_bytes(8, "little")
        damage_record(pool, INODE_KIND, lambda record: size in record)
    fixture.run_command("fsck", "--repair", pool)
    # Overwrites the block as its next owner would, unless fsck shows that it has an owner.
    checksum = read_file(pool)[offset:offset + 4]
    write_bytes(pool, offset, b"data")
    if fixture.run_command("fsck", "--data", pool, check=False).returncode != 0:
        write_bytes(pool, offset, checksum)
    if not is_base_file_readable(root):
        return "an intact base file is unreadable on the running mount"
    write_bytes(pool, read_file(pool).index(CONTENT), b"0")
    if fixture.run_command("fsck", "--data", pool, check=False).returncode != 1:
        return "the base image has no checksums after the repair"


run_test(check_behaviour)
