#!/usr/bin/env python3
"""A pool file whose `mkfs` has returned must survive a power loss.

`mkfs` synchronizes the file, but not the directory in which it then links or renames it.

With --control, this script synchronizes the directory.
"""
import os

from harness.disk_ring import DiskRing
from harness.verdict import exit_with_verdict, is_control_run


def find_bug():
    ring = DiskRing(disk_count=1)
    disk = ring.disks[0]
    ring.create_single_pool()
    if is_control_run():
        descriptor = os.open(disk.directory, os.O_RDONLY | os.O_DIRECTORY)
        os.fsync(descriptor)
        os.close(descriptor)
    disk.send_command("cut_power")
    disk.reboot_machine()
    return None if os.path.exists(ring.get_path(0)) else "the pool file is missing"


exit_with_verdict(find_bug, 100)
