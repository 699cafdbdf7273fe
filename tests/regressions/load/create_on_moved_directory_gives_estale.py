#!/usr/bin/env python3
"""mkdir, symlink, link and mknod of an existing name give EEXIST (P2), also if the name is a
directory that another host has moved there, while a local process creates files in that directory's
former parent. With --control, that process uses another directory.
"""
import collections
import errno
import os

from harness.files import write_file
from harness.load_cluster import run_test

ROUND_COUNT = 400


def create_and_remove_files(directory):
    for _ in range(10**8):
        write_file(f"{directory}/file", b"")
        os.unlink(f"{directory}/file")


def test_create(cluster, is_control):
    cluster.create_pool()
    first, second = cluster.start_host(), cluster.start_host()
    for name in ("staging", "published", "unrelated"):
        os.mkdir(f"{first}/{name}")
    write_file(f"{first}/source", b"")
    cluster.start_child(
        create_and_remove_files, f"{first}/{'unrelated' if is_control else 'staging'}"
    )
    calls = [
        ("mkdir", os.mkdir),
        ("symlink", lambda path: os.symlink("target", path)),
        ("link", lambda path: os.link(f"{first}/source", path)),
        ("mknod", os.mkfifo),
    ]
    wrong_results = collections.Counter()
    for index in range(ROUND_COUNT):
        name, function = calls[index % len(calls)]
        os.mkdir(f"{first}/staging/{index}")
        os.rename(f"{second}/staging/{index}", f"{second}/published/{index}")
        try:
            function(f"{first}/published/{index}")
            wrong_results[f"{name} succeeded"] += 1
        except OSError as error:
            if error.errno != errno.EEXIST:
                wrong_results[f"{name} {errno.errorcode[error.errno]}"] += 1
    if wrong_results:
        return (
            f"{sum(wrong_results.values())} of {ROUND_COUNT} calls did not give EEXIST:"
            f" {dict(wrong_results)}"
        )


run_test(test_create)
