#!/usr/bin/env python3
"""`fsck --repair` must restore a flipped bit in the checksum file of an upgraded pool, for running
and new mounts, but never from damaged base data. With --control, no bit is flipped."""
from harness.files import read_file
from harness.operator_cluster import run_test
from harness.records import write_bytes
from checksum_file_steps import CONTENT, create_upgraded_pool, is_base_file_readable


def flip_bit(pool, offset):
    write_bytes(pool, offset, bytes([read_file(pool)[offset] ^ 1]))


def check_behaviour(fixture):
    pool, checksum_offset = create_upgraded_pool(fixture)
    running_root = fixture.mount_pool(pool)
    if not fixture.is_control:
        data_offset = read_file(pool).index(CONTENT)
        flip_bit(pool, checksum_offset)
        flip_bit(pool, data_offset)
        result = fixture.run_command("fsck", "--repair", pool, check=False)
        if result.returncode != 1 or "restored" in result.stdout:
            return f"fsck --repair has accepted damaged base data: {result.stdout}"
        flip_bit(pool, data_offset)
    result = fixture.run_command("fsck", "--repair", pool, check=False)
    if result.returncode != 0:
        return f"fsck --repair exits with {result.returncode}: {result.stdout}"
    if not all(map(is_base_file_readable, (running_root, fixture.mount_pool(pool)))):
        return "an intact base file is unreadable after the repair"


run_test(check_behaviour)
