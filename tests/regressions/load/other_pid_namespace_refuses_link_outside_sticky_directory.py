#!/usr/bin/env python3
"""Another user's file has one name in a shared sticky directory and one in a plain directory.
fs.protected_regular does not apply to the second name, also for a caller outside the daemon's PID
namespace that has looked up the first.
"""
import os

from harness.load_cluster import run_test
from pid_namespace_steps import start_hosts
from sticky_steps import can_write, create_protected_file, enable_regular_protection


def test(cluster, is_control):
    first, second = start_hosts(cluster, is_control)
    enable_regular_protection(cluster, first)
    create_protected_file(f"{second}/shared", f"{second}/link")
    assert can_write(f"{first}/link")
    os.stat(f"{first}/shared/file")
    if not can_write(f"{first}/link"):
        return "open(link, O_WRONLY) gave EACCES after a stat() of its other name"
    return None


run_test(test)
