#!/usr/bin/env python3
"""During `export`, one link of a file is moved between directories, while builds keep linking the
file into a sandbox. An export that succeeds has the moved link under one of its names. With
--control, the builds make symbolic links."""
import itertools
import os
import tarfile
import threading
import time

from harness.files import write_file
from harness.operator_cluster import run_test

DIRECTORY_COUNT = 50
DURATION_SECONDS = 15


def test_export(fixture):
    url, _ = fixture.serve_pool(fixture.create_pool("pool"))
    mount_point = fixture.mount_pool(url)
    os.chdir(mount_point)
    write_file("compiler", b"content")
    for index in range(DIRECTORY_COUNT):
        os.mkdir(str(index))
    os.link("compiler", "0/moved")
    stop_event = threading.Event()

    def run_builds():
        create_link = os.symlink if fixture.is_control else os.link
        for old_index, new_index in itertools.pairwise(itertools.count(step=7)):
            if stop_event.is_set():
                return
            create_link("compiler", "sandbox")
            os.rename(*(f"{index % DIRECTORY_COUNT}/moved" for index in (old_index, new_index)))
            os.unlink("sandbox")

    (thread := threading.Thread(target=run_builds)).start()
    try:
        deadline = time.monotonic() + DURATION_SECONDS
        while time.monotonic() < deadline:
            if fixture.export_pool(url, check=False).returncode != 0:
                continue
            with tarfile.open(fixture.get_path("backup.tar")) as archive:
                if not any(name.endswith("/moved") for name in archive.getnames()):
                    return "export exits with 0, and lacks the moved link"
    finally:
        stop_event.set()
        thread.join()
        os.chdir("/")


run_test(test_export)
