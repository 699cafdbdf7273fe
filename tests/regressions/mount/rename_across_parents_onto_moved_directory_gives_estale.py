#!/usr/bin/env python3
"""A thread creates a file, and renames it onto a directory that another host has just moved to a
new parent. The rename must fail with EISDIR. With --control, the other host creates the file.
"""
import os

from harness.mount_cluster import run_test
from harness.system_calls import get_errno_name


def test_rename(cluster, is_control):
    first, second = cluster.start_hosts(2, mount_options=["--presume-lookups=yes"])
    for name in ("old", "new"):
        os.mkdir(f"{first}/{name}")
    for index in range(10):
        os.mkdir(f"{second}/old/directory{index}")
        os.rename(f"{first}/old/directory{index}", f"{first}/new/target{index}")
        root = first if is_control else second
        os.close(os.open(f"{root}/old/file{index}", os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o644))
        error = get_errno_name(
            os.rename, f"{second}/old/file{index}", f"{second}/new/target{index}"
        )
        if error != "EISDIR":
            return f"round {index}: the rename gave {error} instead of EISDIR"


run_test(test_rename, "tcp")
