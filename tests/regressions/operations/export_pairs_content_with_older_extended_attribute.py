#!/usr/bin/env python3
"""Each exported file is one version. A writer stores a counter in the content, and then in
`user.version`, so the content is at most 1 ahead. With --control, it stops before the export."""
import os
import threading
import time

from harness.files import read_file, write_file
from harness.operator_cluster import run_test


def check_behaviour(fixture):
    pool, target = fixture.create_pool("source"), fixture.create_pool("target")
    url, _ = fixture.serve_pool(pool)
    write_file(path := f"{fixture.mount_pool(pool)}/file", b"")
    copy_path = f"{fixture.mount_pool(target)}/file"
    is_stopped = threading.Event()

    def write_versions():
        with open(path, "r+b", 0) as file:
            for version in range(10**9):
                os.pwrite(file.fileno(), b"%09d" % version, 0)
                os.setxattr(file.fileno(), "user.version", b"%09d" % version)
                if is_stopped.wait(0.0002):
                    return

    thread = threading.Thread(target=write_versions, daemon=True)
    thread.start()
    time.sleep(0.2)
    if fixture.is_control:
        is_stopped.set()
        thread.join()
    try:
        for _ in range(50):
            if fixture.export_pool(url, check=False).returncode != 0:
                continue
            fixture.import_pool(target, check=True)
            content, attribute = read_file(copy_path), os.getxattr(copy_path, "user.version")
            if int(content) - int(attribute) not in (0, 1):
                return f"the copy has content {int(content)} with user.version {int(attribute)}"
    finally:
        is_stopped.set()
        thread.join()


run_test(check_behaviour, timeout=280)
