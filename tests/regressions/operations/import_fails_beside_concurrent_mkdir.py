#!/usr/bin/env python3
"""`import` merges directories, so it must succeed while a host creates the same directories, as a
build tool does in an empty cache. In the control the host creates them before the import."""
import os
import random

from harness.files import read_file, write_file
from harness.operator_cluster import run_test
from harness.waiting import wait_until

NAMES = [f"{index:02x}" for index in range(256)]


def create_directories(root):
    for name in random.sample(NAMES, len(NAMES)):
        os.makedirs(f"{root}/cache/{name}", exist_ok=True)


def check_behaviour(fixture):
    source = fixture.create_pool("source")
    root = fixture.mount_pool(source)
    create_directories(root)
    for name in NAMES:
        write_file(f"{root}/cache/{name}/object", b"content")
    fixture.export_pool(source)
    for attempt in range(1, 9):
        url, _ = fixture.serve_pool(fixture.create_pool(f"target{attempt}", size="64M"))
        root = fixture.mount_pool(url)
        if fixture.is_control:
            create_directories(root)
        with open(fixture.get_path("backup.tar"), "rb") as stream:
            importer = fixture.start_poolfs("import", url, stdin=stream)
        wait_until(lambda: os.path.isdir(root + "/cache"), interval=0)
        create_directories(root)
        if importer.wait(30) != 0:
            file_count = sum(os.path.exists(f"{root}/cache/{name}/object") for name in NAMES)
            return (
                f"attempt {attempt}: {file_count} of 256 files restored:"
                f" {read_file(importer.log_path)}"
            )


run_test(check_behaviour)
