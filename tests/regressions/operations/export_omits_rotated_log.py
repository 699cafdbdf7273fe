#!/usr/bin/env python3
"""During an export, logs get one more line and are then rotated. They exist throughout and are
never written after the move, so the stream must have each under some name. With --control, the
rotation precedes the export."""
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
        os.rename(path, f"{path}.1")
        write_file(path, b"")


def check_behaviour(fixture):
    root = fixture.mount_pool(pool := fixture.create_pool("pool"))
    for index in range(LOG_COUNT):
        write_file(f"{root}/{index}.log", b"log %5d\n" % index * 30_000)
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
    if (missing_count := LOG_COUNT - len(first_lines)) or exit_status != 0:
        return (
            f"the stream lacks {missing_count} of {LOG_COUNT} logs, and export exits with "
            f"{exit_status}: {read_file(exporter.log_path)[:200]}"
        )


run_test(check_behaviour)
