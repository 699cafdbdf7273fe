#!/usr/bin/env python3
"""Each file of `current` has a second link in `snapshot`, as after `cp -al`. During an export, the
files of `current` are replaced with rename(), as rsync does. Each name exists throughout, so the
stream must have it. With --control, the replacement precedes the export."""
import os
import tarfile
import time

from harness.files import write_file
from harness.operator_cluster import run_test

FILE_COUNT = 3000
ROUND_COUNT = 5


def replace_file(path):
    write_file(f"{path}.tmp", b"new")
    os.rename(f"{path}.tmp", path)


def check_round(fixture, round_index):
    root = fixture.mount_pool(pool := fixture.create_pool(f"pool{round_index}"))
    os.mkdir(f"{root}/current")
    os.mkdir(f"{root}/snapshot")
    for index in range(FILE_COUNT):
        write_file(f"{root}/current/{index}", b"old")
        os.link(f"{root}/current/{index}", f"{root}/snapshot/{index}")
    pending_paths = [f"{root}/current/{index}" for index in range(FILE_COUNT)]
    while fixture.is_control and pending_paths:
        replace_file(pending_paths.pop())
    with open(fixture.get_path("backup.tar"), "wb") as stream:
        exporter = fixture.start_poolfs("export", pool, stdout=stream)
    while pending_paths and exporter.poll() is None:
        replace_file(pending_paths.pop())
        time.sleep(0.0002)
    exit_status = exporter.wait(60)
    fixture.unmount_pool(root)
    os.unlink(pool)
    with tarfile.open(fixture.get_path("backup.tar")) as archive:
        names = set(archive.getnames())
    missing_names = {f"./current/{index}" for index in range(FILE_COUNT)} - names
    if missing_names or exit_status != 0:
        return (
            f"export exits with {exit_status}, and the stream lacks {len(missing_names)} names "
            f"that existed throughout: {sorted(missing_names)[:3]}"
        )


def check_behaviour(fixture):
    for round_index in range(ROUND_COUNT):
        if failure := check_round(fixture, round_index):
            return f"round {round_index}: {failure}"


run_test(check_behaviour)
