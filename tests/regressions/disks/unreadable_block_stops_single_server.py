#!/usr/bin/env python3
"""An unreadable block of file data must cost a single server only the file that has it.

With --control, the block is readable.
"""
import os

from harness.disk_ring import BLOCK_SIZE, DiskRing
from harness.files import try_read_file, write_file
from harness.verdict import exit_with_verdict, is_control_run

NAME = "cache/file5"


def find_bug():
    ring = DiskRing(disk_count=1)
    ring.create_single_pool()
    ring.start_single_server()
    ring.add_files(10, 20_000)
    ring.stop_servers()
    with open(ring.get_path(0), "rb") as image:
        offset = image.read().index(ring.contents[NAME][BLOCK_SIZE:2 * BLOCK_SIZE])
    if not is_control_run():
        ring.make_block_unreadable(0, "pool", offset)
    ring.start_single_server()
    mount_point = ring.mount_pool()
    content = try_read_file(f"{mount_point}/{NAME}")
    if ring.servers[0].poll() is not None:
        return "the server exits"
    if not is_control_run() and not isinstance(content, OSError):
        return "the damaged file gives no error"
    os.unlink(f"{mount_point}/{NAME}")
    del ring.contents[NAME]
    # These reuse the block, and exceed the log's capacity, so that checkpoints write it.
    for name in (f"large{index}" for index in range(60)):
        ring.contents[name] = os.urandom(1 << 20)
        write_file(f"{mount_point}/{name}", ring.contents[name])
    ring.stop_servers()
    ring.start_single_server()
    lost_count = ring.count_lost_files()
    return f"{lost_count} other files are lost" if lost_count else None


exit_with_verdict(find_bug, 150)
