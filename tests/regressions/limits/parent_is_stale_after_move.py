#!/usr/bin/env python3
"""Once another host has moved the working directory, `..` is its new parent.
With --control, the move runs on the same host."""
import os

from harness.files import read_file, write_file
from harness.mount_cluster import run_test


def test_parent(cluster, is_control):
    first, second = cluster.start_hosts(2)
    for name in ("old", "new"):
        os.mkdir(f"{second}/{name}")
        write_file(f"{second}/{name}/name", name.encode())
    os.mkdir(f"{second}/old/child")
    os.chdir(f"{first}/old/child")
    mover = first if is_control else second
    os.rename(f"{mover}/old/child", f"{mover}/new/child")
    if (content := read_file("../name")) != b"new":
        return f"../name has {content}, expected b'new'"


run_test(test_parent)
