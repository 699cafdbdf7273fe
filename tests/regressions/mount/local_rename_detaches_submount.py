#!/usr/bin/env python3
"""One host renames a directory that has a tmpfs mounted below it, while another process of that
host opens a path through the directory. Expected: EBUSY, and the tmpfs stays mounted, with its
file. The rename succeeds after the unmount. With --control, there is no tmpfs.
"""
import os

from harness.files import read_file, write_file
from harness.mount_cluster import run_test
from harness.system_calls import get_errno_name
from submount_steps import check_refused_renames, mount_tmpfs, unmount_tmpfs


def test(cluster, is_control):
    (mount,) = cluster.start_hosts(1)
    source, target = f"{mount}/first", f"{mount}/second"
    if cluster.arguments.variant != "same-parent":
        os.mkdir(target)
        target += "/first"
    os.mkdir(source)
    write_file(f"{source}/file", b"")

    def open_repeatedly():
        while True:
            for path in (source, target):
                get_errno_name(read_file, f"{path}/file")

    cluster.start_child(open_repeatedly)
    if not is_control:
        mount_tmpfs(f"{source}/scratch")
        if failure := check_refused_renames(source, target, f"{source}/scratch"):
            return failure
        unmount_tmpfs(f"{source}/scratch")
    for rename_count in range(1, 301):
        os.rename(source, target)
        if (error := get_errno_name(os.stat, source)) != "ENOENT":
            return f"the old name gives {error} after {rename_count} renames"
        source, target = target, source
    return None


run_test(test)
