#!/usr/bin/env python3
"""`import` of two exports in one file, as `>>` leaves them, must not omit one with exit status 0.

With --control, zeros follow the first export, as on a tape.
"""
import os

from harness.files import read_file, write_file
from harness.operator_cluster import run_test


def check_behaviour(fixture):
    streams = []
    for name in "first", "second":
        write_file(f"{fixture.mount_pool(pool := fixture.create_pool(name))}/{name}", b"content")
        fixture.export_pool(pool)
        streams.append(read_file(fixture.get_path("backup.tar")))
    if fixture.is_control:
        streams[1] = bytes(100000)
    write_file(fixture.get_path("backup.tar"), b"".join(streams))
    result = fixture.import_pool(target := fixture.create_pool("target"), check=fixture.is_control)
    names = os.listdir(fixture.mount_pool(target))
    if "first" not in names or not (fixture.is_control or result.returncode or "second" in names):
        return f"import exits with {result.returncode}, and the pool has {names}"
    return None


run_test(check_behaviour)
