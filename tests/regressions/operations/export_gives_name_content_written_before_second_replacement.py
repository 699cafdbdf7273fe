#!/usr/bin/env python3
"""During an export, each `N.conf` is replaced atomically, and its old inode is reused as
`N.scratch`. Then `N.conf` is replaced once more. It always has valid content, so the stream must
not give it that of `N.scratch`. With --control, the second replacement is left out."""
import io
import os
import subprocess
import tarfile
import time

from harness.files import write_file
from harness.operator_cluster import run_test

FILE_COUNT = 60


def replace_file(path, content):
    write_file(f"{path}.tmp", content)
    os.rename(f"{path}.tmp", path)


def check_behaviour(fixture):
    root = fixture.mount_pool(pool := fixture.create_pool("pool"))
    for index in range(FILE_COUNT):
        write_file(f"{root}/{index}.conf", b"valid 1\n" * 40_000)
    exporter = fixture.start_poolfs("export", pool, stdout=subprocess.PIPE)
    stream = exporter.stdout.read(4096)
    time.sleep(0.5)
    for index in range(FILE_COUNT):
        os.link(path := f"{root}/{index}.conf", f"{root}/{index}.scratch")
        replace_file(path, b"valid 2\n")
        write_file(f"{root}/{index}.scratch", b"scratch\n")
        if not fixture.is_control:
            replace_file(path, b"valid 3\n")
    stream += exporter.stdout.read()
    exit_status = exporter.wait(60)
    with tarfile.open(fileobj=io.BytesIO(stream)) as archive:
        wrong_names = [
            member.name for member in archive
            if member.name.endswith(".conf") and archive.extractfile(member).read(5) != b"valid"
        ]
    if wrong_names:
        return (
            f"export exits with {exit_status}, and {len(wrong_names)} of {FILE_COUNT} names have "
            f"content that they never had, such as {wrong_names[0]}"
        )


run_test(check_behaviour)
