#!/usr/bin/env python3
"""export omits a file that nobody writes, while builds link it into sandboxes."""
import os
import tarfile
import threading
import time

from harness.files import write_file
from harness.operator_cluster import run_test


def test_export(fixture):
    url, _ = fixture.serve_pool(fixture.create_pool("pool", size="512M"))
    mount_point = fixture.mount_pool(url)
    content = os.urandom(1 << 20) * 200
    write_file(f"{mount_point}/compiler", content)
    os.mkdir(f"{mount_point}/sandbox")
    stop_event = threading.Event()

    def run_builds():
        create_link = os.symlink if fixture.is_control else os.link
        while not stop_event.wait(0.025):
            create_link(f"{mount_point}/compiler", f"{mount_point}/sandbox/compiler")
            time.sleep(0.025)
            os.unlink(f"{mount_point}/sandbox/compiler")

    thread = threading.Thread(target=run_builds, daemon=True)
    thread.start()
    result = fixture.export_pool(url, check=False)
    stop_event.set()
    thread.join()
    with tarfile.open(fixture.get_path("backup.tar")) as archive:
        if "./compiler" not in archive.getnames():
            return f"the backup lacks ./compiler; exit status {result.returncode}: {result.stderr}"
        if archive.extractfile("./compiler").read() != content:
            return "./compiler has wrong content"


run_test(test_export)
