#!/usr/bin/env python3
"""One host renames a directory that has a tmpfs mounted below it, while another process of that
host opens a path through the directory. Expected: the tmpfs stays mounted, with its file. With
--control, that process is left out.
"""
import ctypes
import os
import subprocess

from posix_harness import SetupError, get_errno_name, read_file, run_test, write_file

CLONE_NEWNS = 0x20000


def test(cluster, is_control):
    if ctypes.CDLL(None).unshare(CLONE_NEWNS):
        raise SetupError("unshare(CLONE_NEWNS) failed")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    (mount,) = cluster.start_hosts(1)
    source, target = f"{mount}/first", f"{mount}/second"
    if cluster.arguments.variant != "same-parent":
        os.mkdir(target)
        target += "/first"
    os.makedirs(f"{source}/scratch")
    write_file(f"{source}/file", b"")
    subprocess.run(["mount", "-t", "tmpfs", "scratch", f"{source}/scratch"], check=True)
    write_file(f"{source}/scratch/data", b"content")

    def open_repeatedly():
        while True:
            for path in (source, target):
                get_errno_name(read_file, f"{path}/file")

    if not is_control:
        cluster.start_child(open_repeatedly)
    for rename_count in range(1, 301):
        os.rename(source, target)
        source, target = target, source
        if f" {source}/scratch ".encode() not in read_file("/proc/self/mountinfo"):
            error = get_errno_name(read_file, f"{source}/scratch/data")
            return f"the tmpfs is gone after {rename_count} renames, and its file gives {error}"
    return None


run_test(test)
