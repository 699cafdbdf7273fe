#!/usr/bin/env python3
"""`fsck --repair` must restore a flipped bit in the checksum file of an upgraded pool whose data
heap is full. With --control, the heap is not filled."""
from harness.files import read_file
from harness.operator_cluster import run_test
from harness.records import write_bytes
from checksum_file_steps import create_upgraded_pool, is_base_file_readable
from full_pool_steps import fill_data_heap


def check_behaviour(fixture):
    pool, offset = create_upgraded_pool(fixture)
    root = fixture.mount_pool(pool)
    if not fixture.is_control:
        fill_data_heap(f"{root}/filler")
    write_bytes(pool, offset, bytes([read_file(pool)[offset] ^ 1]))
    result = fixture.run_command("fsck", "--repair", pool, check=False)
    if result.returncode != 0 or not is_base_file_readable(root):
        return f"fsck --repair exits with {result.returncode}: {result.stdout}"


run_test(check_behaviour)
