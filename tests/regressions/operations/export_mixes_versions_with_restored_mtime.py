#!/usr/bin/env python3
"""Each exported file is one version, never a mix of two.

A writer alternates two values in 8 KiB around the offset 1 MiB, each with one atomic write, and
restores the modification time after each. Both blocks are equal in every version.
In the control, the writer leaves the modification time."""
import sys
import tarfile

from harness.files import write_file
from harness.operator_cluster import run_test

BOUNDARY = 1 << 20
EXPORT_COUNT = 200
WRITER = f"""import os, sys, time
descriptor = os.open(sys.argv[1], os.O_WRONLY)
for index in range(10**7):
    os.pwrite(descriptor, (b"a", b"b")[index % 2] * 8192, {BOUNDARY} - 4096)
    if sys.argv[2] == "False": os.utime(descriptor, (1000, 1000))
    time.sleep(0.00005)"""


def check_behaviour(fixture):
    pool = fixture.create_pool("pool")
    path = fixture.mount_pool(pool) + "/file"
    write_file(path, b"a" * 2 * BOUNDARY)
    fixture.start_program([sys.executable, "-c", WRITER, path, str(fixture.is_control)])
    mixed_count = 0
    for _ in range(EXPORT_COUNT):
        if fixture.export_pool(pool, check=False).returncode != 0:
            continue
        with tarfile.open(fixture.get_path("backup.tar")) as archive:
            content = archive.extractfile("./file").read()
        mixed_count += content[BOUNDARY - 1] != content[BOUNDARY]
    if mixed_count:
        return f"{mixed_count} of {EXPORT_COUNT} exports exit with 0 and hold half of one write"


run_test(check_behaviour)
