#!/usr/bin/env python3
"""All replicas on a stalled disk must give up their roles at the first timeout of any of them.

Otherwise a call that needs several of them waits for each in turn. `fsck` makes one replica read
from the stalled disk, and is killed, so the machine's other replica has no request of its own.
With --control, the disk does not stall, and no replica may give up.
"""
import os

from harness.disk_ring import DiskRing
from harness.verdict import exit_with_verdict, is_control_run
from harness.waiting import wait_or_fail, wait_until


def find_bug():
    ring = DiskRing()
    ring.start_pool()
    # Only the scrub reads the blocks of removed files.
    ring.add_files(30, 1 << 20)
    mount_point = ring.mount_pool()
    for name in ring.contents:
        os.unlink(f"{mount_point}/{name}")
    ring.stop_servers()
    disk = ring.disks[0]
    disk.unmount_file_system()
    disk.mount_file_system()
    disk.enable_concurrent_requests()
    ring.start_pool()
    ring.clear_server_logs()

    def count_timeouts():
        return ring.read_log("server0").count("confirms no more requests")

    if is_control_run():
        ring.run_command("fsck", "--data", ring.url)
        return "a replica gives up without a stall" if count_timeouts() else None
    disk.send_command("hold_reads")
    try:
        fsck = ring.start_process("fsck", "fsck", "--data", ring.url)
        wait_or_fail(lambda: disk.send_command("count_held_reads") > 0, 30, "the first read")
        fsck.kill()
        wait_or_fail(lambda: count_timeouts() > 0, 30, "the first timeout")
        if not wait_until(lambda: count_timeouts() == 2, 10):
            return "the other replica on the stalled disk keeps its role"
    finally:
        disk.send_command("release_reads")
    return None if ring.wait_for_redundancy() else "the replicas stay out after the stall"


exit_with_verdict(find_bug, 150)
