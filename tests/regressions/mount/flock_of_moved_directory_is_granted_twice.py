#!/usr/bin/env python3
"""A program has a directory open while another host moves it to a new parent. Its own host then
calls stat on the new path, while a third program renames unrelated files. flock through the old
descriptor must still exclude the other host. With --variant local, the other descriptor is of the
same host. With --control, no unrelated file is renamed.
"""
import fcntl
import os

from harness.files import write_file
from harness.locks import try_flock
from harness.mount_cluster import run_test


def rename_repeatedly(root):
    for _ in range(10**6):
        os.rename(f"{root}/temporary/file", f"{root}/output/file")
        os.rename(f"{root}/output/file", f"{root}/temporary/file")


def test_exclusion(cluster, is_control):
    first, second = cluster.start_hosts(2)
    for name in ("queued", "running", "temporary", "output"):
        os.mkdir(f"{first}/{name}")
    write_file(f"{first}/temporary/file", b"")
    if not is_control:
        cluster.start_child(rename_repeatedly, first)
    for index in range(6):
        os.mkdir(f"{first}/queued/{index}")
        descriptor = os.open(f"{first}/queued/{index}", os.O_RDONLY)
        os.rename(f"{second}/queued/{index}", f"{second}/running/{index}")
        os.stat(f"{first}/running/{index}")
        other_root = first if cluster.arguments.variant == "local" else second
        other_descriptor = os.open(f"{other_root}/running/{index}", os.O_RDONLY)
        if not try_flock(other_descriptor, fcntl.LOCK_EX, 10):
            return f"round {index}: a lock that nobody holds was not granted within 10 s"
        if try_flock(descriptor, fcntl.LOCK_EX, 0.5):
            return f"round {index}: two descriptors hold LOCK_EX on one directory"
        os.close(descriptor)
        os.close(other_descriptor)


run_test(test_exclusion)
