#!/usr/bin/env python3
"""An interrupted import can be repeated. So if a stream fits into an empty pool, an import that was
cut off before its last file must complete when it is run again. The control omits the interrupted
run.
"""
import os

from harness.files import read_file, write_file
from harness.operator_cluster import run_test

FILE_COUNT = 6
FILE_SIZE = 33 << 20


def check_behaviour(fixture):
    source, target = (fixture.create_pool(name, size="256M") for name in ("source", "target"))
    mount_point = fixture.mount_pool(source)
    for index in range(FILE_COUNT):
        write_file(f"{mount_point}/{index}", os.urandom(FILE_SIZE))
    os.mkdir(mount_point + "/directory")
    write_file(mount_point + "/directory/last", os.urandom(1 << 20))
    fixture.export_pool(source)
    if not fixture.is_control:
        write_file(
            fixture.get_path("truncated.tar"), read_file(fixture.get_path("backup.tar"))[:-500000]
        )
        if fixture.import_pool(target, "truncated.tar").returncode != 1:
            raise RuntimeError("the import of the truncated stream did not fail")
    for _ in range(3):
        result = fixture.import_pool(target)
        if result.returncode == 0:
            return None
    copy = fixture.mount_pool(target)
    status = os.statvfs(copy)
    return (
        f"3 repetitions fail with {result.stderr!r}; {status.f_bavail * status.f_frsize >> 20} MiB"
        " are free, and the last file of 1 MiB"
        f" {'exists' if os.path.exists(copy + '/directory/last') else 'is missing'}"
    )


run_test(check_behaviour)
