#!/usr/bin/env python3
"""A replica with an unreadable block of metadata must catch up, and keep the rest of its file.

With --control, the block is readable.
"""
import os

from harness.disk_ring import BLOCK_SIZE, DiskRing
from harness.verdict import exit_with_verdict, is_control_run

MACHINE_INDEX = 1


def find_bug():
    ring = DiskRing()
    ring.start_pool()
    ring.add_files(20, 20_000)
    ring.servers[MACHINE_INDEX].terminate()
    ring.servers[MACHINE_INDEX].wait()
    path = ring.get_path(MACHINE_INDEX)
    inode_number = os.stat(path).st_ino
    with open(path, "rb") as image:
        image.seek(BLOCK_SIZE)
        offset = BLOCK_SIZE + image.read().index(b"file") // BLOCK_SIZE * BLOCK_SIZE  # A name.
    if not is_control_run():
        ring.make_block_unreadable(MACHINE_INDEX, "pool", offset)
    ring.start_server(MACHINE_INDEX)
    if not ring.wait_for_redundancy():
        return f"the replica stays out: {ring.read_log(f'server{MACHINE_INDEX}').splitlines()[-1]}"
    if os.stat(path).st_ino != inode_number:
        return "the whole file was copied again"
    if (result := ring.run_command("fsck", "--data", ring.url)).returncode != 0:
        return f"fsck fails: {result.stdout}{result.stderr}"
    lost_count = ring.count_lost_files()
    return f"{lost_count} confirmed files are lost" if lost_count else None


exit_with_verdict(find_bug, 150)
