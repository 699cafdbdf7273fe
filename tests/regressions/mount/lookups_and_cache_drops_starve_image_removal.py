#!/usr/bin/env python3
"""`image remove --idle` must end if nothing opens the image, also under memory pressure (IMG4).

A monitor calls lstat() on the image's name, as `ls -l images` does, and opens nothing in it. The
kernel drops its unused entries just after each call. With --control it drops none.
"""
import os
import time

from harness.files import read_file, write_with_parents
from harness.mount_cluster import run_test
from harness.mounts import drop_unused_entries
from harness.system_calls import get_outcome


def find_bug(cluster, is_control):
    (mount_point,) = cluster.start_hosts(1)
    os.mkdir(f"{mount_point}/images")
    cluster.run_command("pin", f"{mount_point}/images")
    write_with_parents(cluster.get_path("source/header.h"), "int value;\n")
    cluster.run_command("image", "add", cluster.url, "images/gcc", cluster.get_path("source"))
    read_file(f"{mount_point}/images/gcc/header.h")
    arguments = ("image", "remove", cluster.url, "images/gcc", "--idle", "3s", "--timeout", "20s")
    removal = cluster.start_process("removal", *arguments)
    while removal.poll() is None:
        get_outcome(lambda: os.lstat(f"{mount_point}/images/gcc"))
        if not is_control:
            drop_unused_entries(mount_point)
        time.sleep(1)
    if removal.returncode != 0:
        return f"20 s after the last open: {cluster.read_log('removal', 1).strip()}"
    return None


run_test(find_bug)
