#!/usr/bin/env python3
"""A caller outside the daemon's PID namespace can open a hard link for writing once
fs.protected_regular no longer applies to the file's other name.
"""
import os

from harness.load_cluster import run_test
from pid_namespace_steps import start_hosts
from sticky_steps import can_write, create_protected_file, enable_regular_protection


def test(cluster, is_control):
    first, second = start_hosts(cluster, is_control)
    enable_regular_protection(cluster, first)
    changes = {
        "file_owner": lambda directory: os.chown(f"{directory}/file", os.getuid(), os.getgid()),
        "directory_owner": lambda directory: os.chown(directory, 1234, 1234),
        "directory_mode": lambda directory: os.chmod(directory, 0o777),
        "protection_level": lambda directory: os.chmod(directory, 0o1775),
    }
    failures = []
    for name, apply_change in changes.items():
        create_protected_file(f"{second}/{name}", f"{second}/{name}.link")
        if can_write(f"{first}/{name}/file"):
            return "open(O_WRONLY) succeeded on a protected name"
        apply_change(f"{second}/{name}")
        if not can_write(f"{first}/{name}.link"):
            failures.append(name)
    return failures and f"open(link, O_WRONLY) gave EACCES after a change of {', '.join(failures)}"


run_test(test)
