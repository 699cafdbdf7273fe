#!/usr/bin/env python3
"""An unreadable block of the log that holds no group must not cost confirmed changes (DUR1).

A single server loses power, and one block far beyond its last group then gives EIO. Every group is
intact. The server, `fsck` and `fsck --accept --force` all fail at that read. The only documented
step that remains is to accept the file without its log.

With --control, the block is readable.
"""
import os

from harness.disk_ring import DiskRing
from harness.verdict import exit_with_verdict, is_control_run

# The workload writes less than 4 MiB to a log of 32 MiB.
UNUSED_LOG_OFFSET = 24 << 20


def find_bug():
    ring = DiskRing(disk_count=1)
    ring.create_single_pool()
    ring.start_single_server()
    ring.add_files(30, 20_000)
    ring.cut_power([0])
    if not is_control_run():
        ring.make_block_unreadable(0, ".pool.log", UNUSED_LOG_OFFSET)
    if not ring.start_single_server():
        print(ring.read_log("server0").splitlines()[-1])
        accept_arguments = ("fsck", "--accept", "--force", ring.get_path(0))
        if ring.run_command(*accept_arguments).returncode != 0:
            print("fsck --accept --force fails too, so the log is removed")
            os.unlink(ring.get_path(0, ".pool.log"))
            ring.run_command(*accept_arguments)
        ring.start_single_server()
    if lost_count := ring.count_lost_files():
        return f"{lost_count} of {len(ring.contents)} confirmed files are lost"
    return None


exit_with_verdict(find_bug, 150)
