#!/usr/bin/env python3
"""Two names are hard links. During an export, `release` is replaced by a rename, and then `work` is
rewritten in place. The restored `release` must have content that this name once had.
The control makes the same changes before the export."""
import os
import subprocess
import time

from harness.files import read_file, write_file
from harness.operator_cluster import run_test

MARKER = b"content of a file in a deeper directory"


def change_files(root):
    write_file(root + "/release.tmp", b"release 2")
    os.rename(root + "/release.tmp", root + "/release")
    write_file(root + "/work", b"unfinished work")


def check_behaviour(fixture):
    source, target = fixture.create_pool("source"), fixture.create_pool("target")
    root = fixture.mount_pool(source)
    write_file(root + "/work", b"release 1")
    os.link(root + "/work", root + "/release")
    os.mkdir(root + "/objects")
    write_file(root + "/objects/large", MARKER * 100_000)
    if fixture.is_control:
        change_files(root)
    exporter = fixture.start_poolfs("export", source, stdout=subprocess.PIPE)
    stream = b""
    while MARKER not in stream and (block := exporter.stdout.read(4096)):
        stream += block
    time.sleep(0.2)
    if not fixture.is_control:
        change_files(root)
    write_file(fixture.get_path("backup.tar"), stream + exporter.stdout.read())
    if exporter.wait(10) != 0:
        return None
    fixture.import_pool(target, check=True)
    restored = fixture.mount_pool(target) + "/release"
    if os.path.exists(restored) and read_file(restored) not in (b"release 1", b"release 2"):
        return (
            f"export and import exit with 0, and `release` has {read_file(restored)}, which it "
            f"never had, with st_nlink {os.stat(restored).st_nlink}"
        )


run_test(check_behaviour)
