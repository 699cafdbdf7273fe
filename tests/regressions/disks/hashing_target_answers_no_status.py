#!/usr/bin/env python3
"""A durable replica must answer while the catch-up from a primary in memory waits for its disk.

Such a primary sends hashes of the content, so the target reads every chunk. The drive holds those
reads. With --control, it answers them.
"""
import json
import os
import time

from harness.disk_ring import DiskRing
from harness.verdict import exit_with_verdict, is_control_run
from harness.waiting import wait_or_fail


def fetch_target_roles(ring):
    status = json.loads(ring.run_command("status", "--json", ring.url).stdout)
    return [replica.get("role") for member in status["members"] for replica in member["replicas"]
            if replica["address"].startswith(ring.addresses[0][:-1])]


def find_bug():
    ring = DiskRing()
    get_disk_path = ring.get_path
    ring.get_path = lambda index: (f"{ring.directory}/pool{index}" if index else get_disk_path(0))
    ring.start_pool()
    ring.add_files(60, 1 << 20)
    ring.servers[0].terminate()
    ring.servers[0].wait()
    disk = ring.disks[0]
    disk.enable_concurrent_requests()
    for name in ("pool", "pool.1"):
        with open(get_disk_path(0, name), "rb") as image:
            os.posix_fadvise(image.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    ring.clear_server_logs()
    disk.send_command("set_read_rate", 10_000_000)
    ring.start_server(0)
    wait_or_fail(lambda: ring.read_log("server0").count("is now joining") >= 2, 60, "both joins")
    if is_control_run():
        return None if ring.wait_for_redundancy(60) else "the catch-up does not end"
    disk.send_command("hold_reads")
    try:
        wait_or_fail(lambda: disk.send_command("count_held_reads") > 0, 30, "a read")
        time.sleep(0.2)  # Each thread that reads reaches its read.
        roles = fetch_target_roles(ring)
    finally:
        disk.send_command("release_reads")
    if len(roles) != 2 or not set(roles) <= {"joining", "unassigned"}:
        return f"the replicas that wait for their disk report the roles {roles}"
    return None if ring.wait_for_redundancy(60) else "the catch-up does not end"


exit_with_verdict(find_bug, 200)
