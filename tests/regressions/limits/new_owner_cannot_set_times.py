#!/usr/bin/env python3
"""Once another host's chown has returned, the new owner may set the file's times through an earlier
descriptor. With --control, chown runs on the same host."""
import os

from harness.files import write_file
from harness.mount_cluster import run_test


def set_times_as_user(descriptor):
    os.setuid(1234)
    try:
        os.utime(descriptor, (1, 1))
    except PermissionError:
        return 1


def test_owner(cluster, is_control):
    first, second = cluster.start_hosts(2, mount_options=["--allow-other"])
    write_file(f"{first}/file", b"x")
    descriptor = os.open(f"{first}/file", os.O_RDONLY)
    os.chown(f"{first if is_control else second}/file", 1234, 1234)
    if cluster.wait_for_child(cluster.start_child(set_times_as_user, descriptor)) != 0:
        return "futimens by the new owner gave EPERM"


run_test(test_owner)
