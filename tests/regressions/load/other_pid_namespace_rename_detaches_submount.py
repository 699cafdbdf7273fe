#!/usr/bin/env python3
"""A tmpfs below a directory stays mounted while its host renames the directory, and a process
outside the daemon's PID namespace opens paths through it. The control has one PID namespace.
"""
import os
import subprocess

from pid_namespace_harness import start_hosts
from record_harness import read_file, run_test


def test(cluster, is_control):
    mount, _ = start_hosts(cluster, is_control)
    source, target = f"{mount}/first", f"{mount}/second"
    os.makedirs(f"{source}/scratch")
    subprocess.run(["mount", "-t", "tmpfs", "scratch", f"{source}/scratch"], check=True)

    def look_up_repeatedly():
        while True:
            for path in (source, target):
                os.path.exists(f"{path}/file")

    cluster.start_child(look_up_repeatedly)
    for rename_count in range(1, 301):
        os.rename(source, target)
        source, target = target, source
        if f" {source}/scratch ".encode() not in read_file("/proc/self/mountinfo"):
            return f"the tmpfs is unmounted after {rename_count} renames"
    return None


run_test(test)
