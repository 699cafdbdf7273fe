#!/usr/bin/env python3
"""`fsck --repair` must restore each damaged block of the checksum file of an upgraded pool, also
outside the file's first extent. With --control, only the last block is damaged."""
from harness.files import read_file
from harness.operator_cluster import run_test
from harness.records import write_bytes
from checksum_file_steps import create_upgraded_pool, is_base_file_readable

BLOCK_SIZE = 4096


def check_behaviour(fixture):
    pool, last_offset = create_upgraded_pool(fixture)
    for offset in [last_offset] if fixture.is_control else [last_offset - BLOCK_SIZE, last_offset]:
        write_bytes(pool, offset, bytes([read_file(pool)[offset] ^ 1]))
    result = fixture.run_command("fsck", "--repair", pool, check=False)
    if not is_base_file_readable(fixture.mount_pool(pool)):
        return f"an intact base file is unreadable after the repair: {result.stdout}"
    if result.returncode != 0:
        return f"fsck --repair exits with {result.returncode}: {result.stdout}"


run_test(check_behaviour)
