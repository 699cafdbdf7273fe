#!/usr/bin/env python3
"""During an export, each `N.log.1` is renamed to `N.log.2`, and `N.log` is written, renamed to
`N.log.1` and created anew. The stream must have each of the two older files under some name. With
--control, the rotation precedes the export."""
import io
import os
import subprocess
import tarfile
import time

from harness.files import read_file, write_file
from harness.operator_cluster import run_test

LOG_COUNT = 60


def rotate_logs(root):
    for index in range(LOG_COUNT):
        with open(path := f"{root}/{index}.log", "ab") as file:
            file.write(b"last line\n")
        os.rename(f"{path}.1", f"{path}.2")
        os.rename(path, f"{path}.1")
        write_file(path, b"")


def check_behaviour(fixture):
    root = fixture.mount_pool(pool := fixture.create_pool("pool"))
    for index in range(LOG_COUNT):
        write_file(f"{root}/{index}.log", b"new %5d\n" % index * 30_000)
        write_file(f"{root}/{index}.log.1", b"old %5d\n" % index)
    if fixture.is_control:
        rotate_logs(root)
    exporter = fixture.start_poolfs("export", pool, stdout=subprocess.PIPE)
    stream = exporter.stdout.read(4096)
    time.sleep(0.5)
    if not fixture.is_control:
        rotate_logs(root)
    stream += exporter.stdout.read()
    exit_status = exporter.wait(60)
    with tarfile.open(fileobj=io.BytesIO(stream)) as archive:
        first_lines = {archive.extractfile(member).read(10) for member in archive if member.size}
    if (missing_count := 2 * LOG_COUNT - len(first_lines)) or exit_status != 0:
        return (
            f"the stream lacks {missing_count} of {2 * LOG_COUNT} logs, and export exits with "
            f"{exit_status}: {read_file(exporter.log_path)[:200]}"
        )


run_test(check_behaviour)
