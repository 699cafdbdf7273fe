#!/usr/bin/env python3
"""Host A moves staging/next, which has a tmpfs below it, to live/app. Host B then removes the
unrelated staging/app. On A, that name must give ENOENT, and mkdir() must create it. With --control,
there is no tmpfs.
"""
import ctypes
import os
import subprocess

from posix_harness import SetupError, get_errno_name, run_test

CLONE_NEWNS = 0x20000


def test(cluster, is_control):
    if ctypes.CDLL(None).unshare(CLONE_NEWNS):
        raise SetupError("unshare(CLONE_NEWNS) failed")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    first, second = cluster.start_hosts(2)
    for path in ("staging/next/scratch", "staging/app", "live"):
        os.makedirs(f"{first}/{path}")
    if not is_control:
        subprocess.run(
            ["mount", "-t", "tmpfs", "scratch", f"{first}/staging/next/scratch"], check=True
        )
    os.rename(f"{first}/staging/next", f"{first}/live/app")
    os.rmdir(f"{second}/staging/app")
    errors = [get_errno_name(call, f"{first}/staging/app") for call in (os.stat, os.stat, os.mkdir)]
    if errors != ["ENOENT", "ENOENT", None]:
        return f"stat(), stat() and mkdir() of staging/app gave {errors}"
    return None


run_test(test)
