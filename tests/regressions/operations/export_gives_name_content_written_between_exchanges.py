#!/usr/bin/env python3
"""A publisher repeatedly rewrites `work` in place, and exchanges it atomically with `release` when
it is complete. In an export, `release` must have complete content, or be named as omitted. With
--control, the publisher stops before the exports."""
import ctypes
import os
import tarfile
import threading
import time

from harness.files import write_file
from harness.operator_cluster import run_test

AT_FDCWD, RENAME_EXCHANGE = -100, 2
PAIR_COUNT = 4
EXPORT_COUNT = 150


def check_behaviour(fixture):
    root = fixture.mount_pool(pool := fixture.create_pool("pool"))
    url, _ = fixture.serve_pool(pool)
    renameat2 = ctypes.CDLL(None).renameat2
    is_stopped = threading.Event()

    def publish_releases(index):
        work, release = (f"{root}/{name}{index}".encode() for name in ("work", "release"))
        write_file(release, b"begin end")
        while not is_stopped.is_set():
            with open(work, "wb", 0) as file:
                file.write(b"begin")
                time.sleep(0.001)
                file.write(b" end")
            assert renameat2(AT_FDCWD, work, AT_FDCWD, release, RENAME_EXCHANGE) == 0

    threads = [threading.Thread(target=publish_releases, args=(i,)) for i in range(PAIR_COUNT)]
    for thread in threads:
        thread.start()
    time.sleep(0.5)
    if fixture.is_control:
        is_stopped.set()
        time.sleep(0.5)
    try:
        for export_index in range(EXPORT_COUNT):
            result = fixture.export_pool(url, check=False)
            with tarfile.open(fixture.get_path("backup.tar")) as archive:
                for member in archive:
                    name = os.path.basename(member.name)
                    if not name.startswith("release") or name in result.stderr:
                        continue
                    if (content := archive.extractfile(member).read()) != b"begin end":
                        return (
                            f"export {export_index} exits with {result.returncode}, and {name} "
                            f"has the content {content}, which that name never had"
                        )
    finally:
        is_stopped.set()
        for thread in threads:
            thread.join()


run_test(check_behaviour)
