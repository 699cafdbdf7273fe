#!/usr/bin/env python3
"""One unreadable header of a single server's log must cost no confirmed change after a power loss.

With --control, both headers are readable.
"""
from harness.disk_ring import DiskRing
from harness.verdict import exit_with_verdict, is_control_run


def find_bug():
    ring = DiskRing(disk_count=1)
    ring.create_single_pool()
    ring.start_single_server()
    ring.add_files(30, 20_000)
    ring.cut_power([0])
    if not is_control_run():
        ring.make_block_unreadable(0, ".pool.log", 0)
    if not ring.start_single_server():
        return f"the server exits: {ring.read_log('server0').splitlines()[-1]}"
    lost_count = ring.count_lost_files()
    return f"{lost_count} confirmed files are lost" if lost_count else None


exit_with_verdict(find_bug, 150)
