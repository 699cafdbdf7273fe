#!/usr/bin/env python3
"""Host A has a tmpfs below a directory, and is paused beyond its lease while host B tries to rename
that directory. Expected: the tmpfs is still mounted after A has resumed and looked up the old name.
With --control, A is not paused.
"""
import os
import time

from harness.files import read_file
from harness.mount_cluster import run_test
from harness.system_calls import get_errno_name
from harness.verdict import SetupError
from submount_steps import mount_tmpfs, wait_for_mount_mark


def test_rename(cluster, is_control):
    first, second = cluster.start_hosts(2, ["--lease", "30s" if is_control else "4s"])
    mount_tmpfs(f"{first}/job/scratch")
    if failure := wait_for_mount_mark(f"{second}/job"):
        raise SetupError(failure)
    if not is_control:
        cluster.pause_host(0)
    deadline = time.monotonic() + (1 if is_control else 30)
    while get_errno_name(os.rename, f"{second}/job", f"{second}/archive") == "EBUSY":
        if time.monotonic() > deadline:
            break
        time.sleep(0.05)
    cluster.resume_host(0)
    paths = [f"{first}/{name}/scratch/data" for name in ("job", "archive")]
    errors = [get_errno_name(read_file, path) for path in paths]
    print(f"reading the file under the old and the new name gives {errors}")
    if errors == ["ENOENT", "ENOENT"]:
        return "the file in the tmpfs gives ENOENT under both names"
    if None not in errors:
        raise SetupError(f"the file in the tmpfs gives {errors}")
    return None


run_test(test_rename, "tcp")
