#!/usr/bin/env python3
"""A rename by absolute paths of two existing directories succeeds (P2), also directly after another
host has moved both of them to other parents. No calls overlap. With --control, the other host has
moved only the source.
"""
import errno
import os

from harness.files import write_file
from harness.load_cluster import run_test

ROUND_COUNT = 20


def test_rename(cluster, is_control):
    cluster.create_pool()
    first, second = cluster.start_host(), cluster.start_host()
    errors = []
    for index in range(ROUND_COUNT):
        for name in ("staging", "ready", "published"):
            os.makedirs(f"{first}/{index}/{name}")
        os.mkdir(f"{first}/{index}/staging/source")
        write_file(f"{first}/{index}/staging/source/file", b"")
        os.mkdir(f"{first}/{index}/{'published' if is_control else 'staging'}/target")
        os.rename(f"{second}/{index}/staging/source", f"{second}/{index}/ready/source")
        if not is_control:
            os.rename(f"{second}/{index}/staging/target", f"{second}/{index}/published/target")
        try:
            os.rename(f"{first}/{index}/ready/source", f"{first}/{index}/published/target")
            assert os.listdir(f"{second}/{index}/published/target") == ["file"]
        except OSError as error:
            errors.append(errno.errorcode[error.errno])
    if errors:
        return f"{len(errors)} of {ROUND_COUNT} valid renames failed with {sorted(set(errors))}"


run_test(test_rename)
