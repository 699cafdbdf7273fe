#!/usr/bin/env python3
"""During an export, `work` and `release` are exchanged atomically, and then `work` is rewritten in
place. In the export, `release` must have content that this name once had. With --control, the same
changes precede the export."""
import ctypes
import io
import os
import subprocess
import tarfile
import time

from harness.files import read_file, write_file
from harness.operator_cluster import run_test

AT_FDCWD, RENAME_EXCHANGE = -100, 2
PAIR_COUNT = 40


def change_files(root):
    renameat2 = ctypes.CDLL(None).renameat2
    for index in range(PAIR_COUNT):
        work, release = (f"{root}/{name}{index}".encode() for name in ("work", "release"))
        assert renameat2(AT_FDCWD, work, AT_FDCWD, release, RENAME_EXCHANGE) == 0
        write_file(work, b"unfinished")


def check_behaviour(fixture):
    root = fixture.mount_pool(pool := fixture.create_pool("pool"))
    for index in range(PAIR_COUNT):
        write_file(f"{root}/release{index}", b"release 1" * 30_000)
        write_file(f"{root}/work{index}", b"release 2" * 30_000)
    if fixture.is_control:
        change_files(root)
    exporter = fixture.start_poolfs("export", pool, stdout=subprocess.PIPE)
    stream = exporter.stdout.read(4096)
    time.sleep(0.5)
    if not fixture.is_control:
        change_files(root)
    stream += exporter.stdout.read()
    exit_status = exporter.wait(60)
    with tarfile.open(fileobj=io.BytesIO(stream)) as archive:
        wrong_count = sum(
            archive.extractfile(member).read() == b"unfinished"
            for member in archive
            if os.path.basename(member.name).startswith("release")
        )
    if wrong_count:
        return f"{wrong_count} names have content that they never had"
    if exit_status != 0 and b"both moved and written" not in read_file(exporter.log_path):
        return f"export fails: {read_file(exporter.log_path)}"


run_test(check_behaviour)
