#!/usr/bin/env python3
"""Unlinking a file that was created after mkfs works on a pool without free records (LIM7).

A build publishes 20 new files by renaming them onto names that the base image also has. Then
empty files use up the records. Unlinking the published files must succeed: they are not files of
the base image, and their names already have overlay entries.

With --control, the files are published under names that the base image does not have.
"""

import os

from core_harness import SetupError, get_error_name, run_script, write_file

FILE_COUNT = 20


def find_violation(cluster, is_control):
    base_directory = f"{cluster.directory}/base"
    os.makedirs(f"{base_directory}/out")
    for index in range(FILE_COUNT):
        write_file(f"{base_directory}/out/{index}.o", b"old")
    cluster.make_pool("--size", "64M", "--max-entries", "2000", "--base", base_directory)
    mount = cluster.start_mount("host", cluster.pool_path)
    paths = [
        f"{mount.path}/out/{index}.{'new' if is_control else 'o'}" for index in range(FILE_COUNT)
    ]
    for path in paths:
        write_file(f"{mount.path}/out/temporary", b"new")
        os.rename(f"{mount.path}/out/temporary", path)

    os.mkdir(f"{mount.path}/filler")
    for index in range(10000):
        if get_error_name(write_file, f"{mount.path}/filler/{index}", b"") == "ENOSPC":
            break
    else:
        raise SetupError("the pool did not fill")
    # A file takes two records, so one may be left.
    for index in range(4):
        get_error_name(os.link, f"{mount.path}/filler/0", f"{mount.path}/filler/link{index}")

    errors = [name for name in (get_error_name(os.unlink, path) for path in paths) if name]
    return f"{len(errors)} of {FILE_COUNT} unlinks fail with {set(errors)}" if errors else None


run_script(find_violation)
