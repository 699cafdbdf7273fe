#!/usr/bin/env python3
"""`export | import` must copy a pool that has a file of 2 GiB. A file may have up to 8 TiB, and the
only documented condition is room in $TMPDIR. The control's file is one byte smaller."""
import os
import shutil
import subprocess
import tempfile

from harness.files import read_file, write_file
from harness.operator_cluster import run_test

SMALL_FILE_COUNT = 100


def check_behaviour(fixture):
    size = 2**31 - (1 if fixture.is_control else 0)
    if shutil.disk_usage(tempfile.gettempdir()).free < 3 * size:
        raise RuntimeError("$TMPDIR needs 6 GiB of free space")
    source, target = fixture.create_pool("source"), fixture.create_pool("target")
    mount_point = fixture.mount_pool(source)
    with open(mount_point + "/image", "wb") as file:
        file.seek(size - 3)
        file.write(b"end")
    os.mkdir(mount_point + "/objects")
    for index in range(SMALL_FILE_COUNT):
        write_file(f"{mount_point}/objects/{index}", b"object")
    exporter = fixture.start_poolfs("export", source, stdout=subprocess.PIPE)
    result = fixture.run_command("import", target, stdin=exporter.stdout, check=False, timeout=100)
    exporter.stdout.close()
    exporter.wait(10)
    copy = fixture.mount_pool(target)
    count = len(os.listdir(copy + "/objects")) if os.path.isdir(copy + "/objects") else 0
    if exporter.returncode != 0 or result.returncode != 0 or count != SMALL_FILE_COUNT:
        return (
            f"export exits {exporter.returncode} ({read_file(exporter.log_path).decode()}), import"
            f" exits {result.returncode}, and {count} of {SMALL_FILE_COUNT} other files are copied"
        )
    with open(copy + "/image", "rb") as file:
        file.seek(size - 3)
        return file.read() != b"end" and "the copy of the large file has a wrong end"


run_test(check_behaviour)
