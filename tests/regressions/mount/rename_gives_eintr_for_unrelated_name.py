#!/usr/bin/env python3
"""Host A moves staging/next to live/app, which gives EBUSY until a tmpfs below it is unmounted.
Host B then removes the unrelated staging/app. On A, that name must give ENOENT, and mkdir() must
create it. With --control, there is no tmpfs.
"""
import os

from harness.mount_cluster import run_test
from harness.system_calls import get_errno_name
from submount_steps import check_refused_renames, mount_tmpfs, unmount_tmpfs


def test(cluster, is_control):
    first, second = cluster.start_hosts(2)
    for path in ("staging/next/scratch", "staging/app", "live"):
        os.makedirs(f"{first}/{path}")
    source, target = f"{first}/staging/next", f"{first}/live/app"
    if not is_control:
        mount_tmpfs(f"{source}/scratch")
        if failure := check_refused_renames(source, target, f"{source}/scratch"):
            return failure
        unmount_tmpfs(f"{source}/scratch")
    os.rename(source, target)
    os.rmdir(f"{second}/staging/app")
    errors = [get_errno_name(call, f"{first}/staging/app") for call in (os.stat, os.stat, os.mkdir)]
    if errors != ["ENOENT", "ENOENT", None]:
        return f"stat(), stat() and mkdir() of staging/app gave {errors}"
    return None


run_test(test)
