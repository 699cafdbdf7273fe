#!/usr/bin/env python3
"""With --allow-other, a user may open a file as soon as another host's chmod to 0644 has returned,
also while a process of the user's host writes to that file. With --control, it writes to another
file.
"""
import os
import time

from harness.files import read_file, write_file
from harness.mount_cluster import run_test
from harness.system_calls import get_errno_name

ROUND_COUNT = 200


def overwrite_first_byte(path):
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)
    for _ in range(10**8):
        os.pwrite(descriptor, b"x", 0)


def test_mode(cluster, is_control):
    first, second = cluster.start_hosts(2, mount_options=["--allow-other"])
    write_file(f"{first}/file", bytes(100))
    for _ in range(2):
        cluster.start_child(overwrite_first_byte, f"{first}/{'other' if is_control else 'file'}")
    time.sleep(0.2)
    errors = []
    for _ in range(ROUND_COUNT):
        os.chmod(f"{first}/file", 0o600)
        os.chmod(f"{second}/file", 0o644)
        os.seteuid(1234)
        errors.append(get_errno_name(read_file, f"{first}/file"))
        os.seteuid(0)
    if any(errors):
        return (
            f"{sum(map(bool, errors))} of {ROUND_COUNT} opens of a 0644 file failed with"
            f" {set(errors) - {None}}"
        )


run_test(test_mode)
