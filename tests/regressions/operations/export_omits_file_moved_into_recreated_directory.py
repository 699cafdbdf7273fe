#!/usr/bin/env python3
"""During an export, `output` is renamed to `previous` and created again, and files are written and
moved into it once. No path of the stream conflicts with theirs, so the stream must have them. With
--control, the new directory has another name."""
import io
import os
import subprocess
import tarfile
import time

from harness.files import write_file
from harness.operator_cluster import run_test

FILE_COUNT = 60


def check_behaviour(fixture):
    root = fixture.mount_pool(pool := fixture.create_pool("pool"))
    os.mkdir(f"{root}/output")
    for index in range(FILE_COUNT):
        write_file(f"{root}/{index}", b"%9d\n" % index * 30_000)
    exporter = fixture.start_poolfs("export", pool, stdout=subprocess.PIPE)
    stream = exporter.stdout.read(4096)
    time.sleep(0.5)
    os.rename(f"{root}/output", f"{root}/previous")
    os.mkdir(directory := f"{root}/other" if fixture.is_control else f"{root}/output")
    for index in range(FILE_COUNT):
        with open(f"{root}/{index}", "ab") as file:
            file.write(b"last line\n")
        os.rename(f"{root}/{index}", f"{directory}/{index}")
    stream += exporter.stdout.read()
    exit_status = exporter.wait(60)
    with tarfile.open(fileobj=io.BytesIO(stream)) as archive:
        first_lines = {archive.extractfile(member).read(10) for member in archive if member.size}
    if missing_count := FILE_COUNT - len(first_lines):
        return f"the stream lacks {missing_count} of {FILE_COUNT} files; exit status {exit_status}"


run_test(check_behaviour)
