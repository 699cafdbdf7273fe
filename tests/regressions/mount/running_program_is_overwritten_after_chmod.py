#!/usr/bin/env python3
"""A program that another host runs cannot be written, even after its execute bits are removed.

With --control the mode stays 0755.
"""
import os
import shutil
import subprocess

from harness.mount_cluster import run_test
from harness.system_calls import get_errno_name
from harness.waiting import wait_or_fail


def test(cluster, is_control):
    first, second = cluster.start_hosts(2)
    path = f"{second}/sleep"
    shutil.copy(shutil.which("sleep"), path)
    wait_or_fail(lambda: not get_errno_name(subprocess.run, [f"{first}/sleep", "0"]), 20, "a run")
    program = subprocess.Popen([f"{first}/sleep", "60"])
    try:
        os.chmod(path, 0o755 if is_control else 0o644)
        errors = [get_errno_name(os.open, path, os.O_WRONLY), get_errno_name(os.truncate, path, 0)]
    finally:
        program.kill()
        program.wait()
    return None if errors == ["ETXTBSY"] * 2 else f"open and truncate gave {errors}"


run_test(test)
