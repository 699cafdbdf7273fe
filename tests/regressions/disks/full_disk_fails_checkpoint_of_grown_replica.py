#!/usr/bin/env python3
"""A grown replica has allocated all its files, so a full ext4 must not fail its checkpoints.

The pool grows, another program fills each disk, and a host then fills the pool. A checkpoint
writes the last page of the sums beyond the end of the sums file, and gets ENOSPC.

With --control, the pool has its final size from its creation.
"""
import errno
import os

from harness.disk_ring import DiskRing
from harness.files import write_file
from harness.verdict import SetupError, exit_with_verdict, is_control_run

POOL_SIZE = "120M"


def find_bug():
    ring = DiskRing(pool_size=POOL_SIZE if is_control_run() else "96M", disk_size=300 << 20)
    ring.start_pool()
    if (result := ring.run_command("grow", ring.url, "--size", POOL_SIZE)).returncode != 0:
        raise SetupError(result.stderr)
    ring.fill_disks()
    mount_point = ring.mount_pool()
    content = os.urandom(1 << 20)
    failures = []
    for _ in range(2):
        try:
            for index in range(200):
                write_file(f"{mount_point}/file{index}", content)
        except OSError as error:
            if error.errno != errno.ENOSPC:
                failures.append(f"a write has failed: {error}")
        for name in os.listdir(mount_point):
            os.unlink(f"{mount_point}/{name}")
    lines = [line for index in ring.servers for line in ring.read_log(f"server{index}").splitlines()
             if "confirms no more requests" in line]
    if lines:
        failures.append(f"replicas have given up their roles {len(lines)} times: {lines[0]}")
    return failures


exit_with_verdict(find_bug, 170)
