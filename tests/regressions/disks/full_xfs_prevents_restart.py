#!/usr/bin/env python3
"""Servers whose files and logs are all allocated must restart on a full XFS, as on a full ext4.

Another program fills each disk. The pool keeps confirming changes. After a power loss of all
machines, the usual command must resume it (DUR1).

With --control, the disks keep their free space.
"""
import shutil

from harness.disk_ring import DiskRing
from harness.verdict import SetupError, exit_with_verdict, is_control_run


def find_bug():
    if shutil.which("mkfs.xfs") is None:
        raise SetupError("mkfs.xfs is not installed")
    ring = DiskRing(file_system="xfs")
    ring.start_pool()
    if not is_control_run():
        ring.fill_disks()
    ring.add_files(30, 20_000)
    ring.cut_power(list(ring.servers))
    ring.clear_server_logs()
    ring.start_servers()
    if not ring.wait_for_redundancy():
        statuses = [server.poll() for server in ring.servers.values()]
        cause = ring.read_log("server0").splitlines()[-1]
        return f"the pool does not resume; the servers' exit statuses are {statuses}: {cause}"
    lost_count = ring.count_lost_files()
    return f"{lost_count} confirmed files are lost" if lost_count else None


exit_with_verdict(find_bug, 150)
