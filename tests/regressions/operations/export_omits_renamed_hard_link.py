#!/usr/bin/env python3
"""Each file has one hard link below `left` and one below `right`, and each is only renamed within
its subtree. An export that exits with 0 must have an old or new name of both links. With
--control, nothing is renamed."""
import os
import random
import tarfile
import threading

from harness.files import write_file
from harness.operator_cluster import run_test

SIDES, FILE_COUNT, DEPTH = ("left", "right"), 4, 6


def check_behaviour(fixture):
    pool = fixture.create_pool("pool")
    url, _ = fixture.serve_pool(pool)
    root = fixture.mount_pool(pool)
    for side in SIDES:
        os.makedirs(f"{root}/{side}{'/d' * DEPTH}")
    for index in range(FILE_COUNT):
        write_file(f"{root}/left/file{index}", b"content")
        os.link(f"{root}/left/file{index}", f"{root}/right/file{index}")
    is_stopped = threading.Event()

    def move_links():
        paths = {(side, index): f"{root}/{side}/file{index}"
                 for side in SIDES for index in range(FILE_COUNT)}
        while not is_stopped.wait(0.001) and not fixture.is_control:
            side, index = key = random.choice(list(paths))
            path = f"{root}/{side}{'/d' * random.randrange(DEPTH)}/file{index}"
            os.rename(paths[key], path)
            paths[key] = path

    thread = threading.Thread(target=move_links, daemon=True)
    thread.start()
    try:
        for _ in range(150):
            if fixture.export_pool(url, check=False).returncode != 0:
                continue
            with tarfile.open(fixture.get_path("backup.tar")) as archive:
                paths = archive.getnames()
            for name in (f"file{index}" for index in range(FILE_COUNT)):
                names = [path for path in paths if path.endswith(name)]
                if {path.split("/")[1] for path in names} != set(SIDES):
                    return f"export exited with 0, and has only the names {names}"
    finally:
        is_stopped.set()
        thread.join()


run_test(check_behaviour, timeout=280)
