#!/usr/bin/env python3
"""The rename of a directory with a tmpfs below it gives EBUSY, and the tmpfs stays mounted, while a
process outside the daemon's PID namespace opens paths through it. The rename succeeds after the
unmount. The control has one PID namespace.
"""
import errno
import os
import subprocess

from harness.files import write_file
from harness.load_cluster import run_test
from pid_namespace_steps import start_hosts


def test(cluster, is_control):
    mount, _ = start_hosts(cluster, is_control)
    source, target = f"{mount}/first", f"{mount}/second"
    os.makedirs(f"{source}/scratch")
    subprocess.run(["mount", "-t", "tmpfs", "scratch", f"{source}/scratch"], check=True)
    write_file(f"{source}/scratch/data", b"")

    def look_up_repeatedly():
        while True:
            for path in (source, target):
                os.path.exists(f"{path}/file")

    cluster.start_child(look_up_repeatedly)
    for rename_count in range(1, 101):
        try:
            os.rename(source, target)
            return f"rename {rename_count} succeeded, expected EBUSY"
        except OSError as error:
            if error.errno != errno.EBUSY or os.path.exists(target):
                return f"rename {rename_count} gave {error}, and left {os.listdir(mount)}"
        if os.listdir(f"{source}/scratch") != ["data"]:
            return f"the tmpfs is unmounted after {rename_count} renames"
    subprocess.run(["umount", "--lazy", f"{source}/scratch"], check=True)
    os.rename(source, target)
    return None


run_test(test)
