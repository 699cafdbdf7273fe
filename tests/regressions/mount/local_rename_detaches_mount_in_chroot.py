#!/usr/bin/env python3
"""A sandbox has its own mount namespace, a chroot into a directory of the pool, and a tmpfs below
that. Its host renames the directory while another process looks it up. Expected: the tmpfs stays
mounted. With --control, the sandbox does not call chroot().
"""
import ctypes
import os
import signal
import subprocess

from posix_harness import SetupError, read_file, run_test

CLONE_NEWNS = 0x20000


def test(cluster, is_control):
    (mount,) = cluster.start_hosts(1)
    source, target = f"{mount}/first", f"{mount}/second"
    os.makedirs(f"{source}/scratch")
    read_end, write_end = os.pipe()

    def run_sandbox():
        if ctypes.CDLL(None).unshare(CLONE_NEWNS):
            raise SetupError("unshare(CLONE_NEWNS) failed")
        subprocess.run(["mount", "--make-rprivate", "/"], check=True)
        subprocess.run(["mount", "-t", "tmpfs", "scratch", f"{source}/scratch"], check=True)
        if not is_control:
            os.chroot(source)
        os.write(write_end, b"x")
        signal.pause()

    def look_up_repeatedly():
        while True:
            for path in (source, target):
                os.path.exists(path)

    def has_tmpfs():
        return b"/scratch " in read_file(f"/proc/{sandbox_pid}/mountinfo")

    sandbox_pid = cluster.start_child(run_sandbox)
    os.read(read_end, 1)
    if not has_tmpfs():
        raise SetupError("the sandbox has no tmpfs")
    cluster.start_child(look_up_repeatedly)
    for rename_count in range(1, 301):
        os.rename(source, target)
        source, target = target, source
        if not has_tmpfs():
            return f"the tmpfs is unmounted after {rename_count} renames"
    return None


run_test(test)
