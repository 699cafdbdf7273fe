#!/usr/bin/env python3
"""Unlinking a file that was created after mkfs works on a pool without free records.

A build publishes 20 new files by renaming them onto names that the base image also has. Then
empty files use up the records. Unlinking the published files must succeed: they are not files of
the base image, and their names already have overlay entries.

With --control, the files are published under names that the base image does not have.
"""

import os

from harness.files import write_unbuffered
from harness.library_cluster import run_test
from harness.system_calls import get_errno_name
from harness.verdict import SetupError

FILE_COUNT = 20


def find_violation(cluster, is_control):
    base_directory = f"{cluster.directory}/base"
    os.makedirs(f"{base_directory}/out")
    for index in range(FILE_COUNT):
        write_unbuffered(f"{base_directory}/out/{index}.o", b"old")
    cluster.make_pool("--size", "64M", "--max-entries", "2000", "--base", base_directory)
    mount = cluster.start_host("host", cluster.pool_path)
    paths = [
        f"{mount.path}/out/{index}.{'new' if is_control else 'o'}" for index in range(FILE_COUNT)
    ]
    for path in paths:
        write_unbuffered(f"{mount.path}/out/temporary", b"new")
        os.rename(f"{mount.path}/out/temporary", path)

    os.mkdir(f"{mount.path}/filler")
    for index in range(10000):
        if get_errno_name(write_unbuffered, f"{mount.path}/filler/{index}", b"") == "ENOSPC":
            break
    else:
        raise SetupError("the pool did not fill")
    # A file takes two records, so one may be left.
    for index in range(4):
        get_errno_name(os.link, f"{mount.path}/filler/0", f"{mount.path}/filler/link{index}")

    errors = [name for name in (get_errno_name(os.unlink, path) for path in paths) if name]
    return f"{len(errors)} of {FILE_COUNT} unlinks fail with {set(errors)}" if errors else None


run_test(find_violation, uses_one_cpu=True)
