#!/usr/bin/env python3
"""Damage to only the sums file of a killed, grown replica must not make its recovery refuse it.

With --control, the sums file stays intact.
"""
import os
import pathlib

from harness.disk_ring import DiskRing
from harness.verdict import SetupError, exit_with_verdict, is_control_run


def find_bug():
    ring = DiskRing(pool_size="64M")
    ring.start_pool()
    if (result := ring.run_command("grow", ring.url, "--size", "160M")).returncode != 0:
        raise SetupError(result.stderr)
    ring.add_files(80, 1 << 20)
    ring.cut_power([0])
    if not is_control_run():
        sums_path = pathlib.Path(ring.get_path(0, ".pool.sums"))
        sums_path.write_bytes(os.urandom(sums_path.stat().st_size))
    ring.start_server(0)
    if not ring.wait_for_redundancy():
        return "the replica stays out"
    if "cannot be recovered" in ring.read_log("server0"):
        return "the recovery refuses the intact image"
    lost_count = ring.count_lost_files()
    return f"{lost_count} confirmed files are lost" if lost_count else None


exit_with_verdict(find_bug, 150)
