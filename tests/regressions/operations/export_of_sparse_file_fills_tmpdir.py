#!/usr/bin/env python3
"""`export` must not fill $TMPDIR with the holes of a file.

The file has 60 MiB with 1 MiB of data, and $TMPDIR has 64 MiB. With --control, it has 1 GiB."""
import os
import subprocess

from harness.files import read_file, write_file
from harness.operator_cluster import run_test

MEBIBYTE = 1 << 20


def check_behaviour(fixture):
    pool = fixture.create_pool("pool")
    path = fixture.mount_pool(pool) + "/sparse"
    write_file(path, os.urandom(MEBIBYTE))
    os.truncate(path, 60 * MEBIBYTE)
    directory = fixture.get_path("tmpdir")
    os.mkdir(directory)
    option = "size=1G" if fixture.is_control else "size=64M"
    subprocess.run(["mount", "-t", "tmpfs", "-o", option, "tmpfs", directory], check=True)
    exporter = fixture.start_poolfs(
        "export", pool, stdout=subprocess.PIPE, env={**os.environ, "TMPDIR": directory}
    )
    # The full pipe stops the export within the file's content.
    stream = exporter.stdout.read(MEBIBYTE // 4)
    status = os.statvfs(directory)
    write_file(fixture.get_path("backup.tar"), stream + exporter.stdout.read())
    if exporter.wait() != 0:
        return f"export fails: {read_file(exporter.log_path)}"
    if status.f_bavail < status.f_blocks // 2:
        return f"export leaves {status.f_bavail} of {status.f_blocks} blocks of $TMPDIR"
    copy = fixture.create_pool("copy")
    fixture.import_pool(copy, check=True)
    if read_file(fixture.mount_pool(copy) + "/sparse") != read_file(path):
        return "the imported file differs"


run_test(check_behaviour)
