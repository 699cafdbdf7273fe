#!/usr/bin/env python3
"""Renaming a new file onto a directory that another host has just moved gives EISDIR, while another
process renames across directories. With --control, there is no such process.
"""
import os

from harness.files import write_file
from harness.mount_cluster import run_test
from harness.system_calls import get_errno_name


def rename_repeatedly(host):
    while True:
        os.rename(f"{host}/a/file", f"{host}/b/file")
        os.rename(f"{host}/b/file", f"{host}/a/file")


def publish_file(directory, index):
    write_file(f"{directory}/tmp{index}", b"")
    error = get_errno_name(os.rename, f"{directory}/tmp{index}", f"{directory}/target{index}")
    return error != "EISDIR"


def test_rename(cluster, is_control):
    first, second = cluster.start_hosts(2, mount_options=["--presume-lookups=yes"])
    for name in ("a", "b", "old", "new"):
        os.mkdir(f"{first}/{name}")
    write_file(f"{first}/a/file", b"")
    if not is_control:
        cluster.start_child(rename_repeatedly, first)
    for index in range(50):
        os.mkdir(f"{first}/old/{index}")
        os.rename(f"{second}/old/{index}", f"{second}/new/target{index}")
        # A thread that has had an ESTALE gets no presumed lookups for some time.
        if cluster.wait_for_child(cluster.start_child(publish_file, f"{first}/new", index)):
            return f"rename {index} did not give EISDIR"


run_test(test_rename, "tcp")
