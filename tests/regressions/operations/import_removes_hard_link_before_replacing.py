#!/usr/bin/env python3
"""`import` gives a regular file its name in one atomic step, and replaces a file of that name. So a
name that is both in the pool and in the stream is never missing, during the import or after it has
been killed. That must also hold for files with two hard links. The control has separate files under
the same names.
"""
import os

from harness.files import write_file
from harness.operator_cluster import run_test

PAIR_COUNT = 1000
ATTEMPT_COUNT = 20


def check_behaviour(fixture):
    pool = fixture.create_pool("pool")
    mount_point = fixture.mount_pool(pool)
    for index in range(PAIR_COUNT):
        write_file(f"{mount_point}/{index}a", b"content")
        if fixture.is_control:
            write_file(f"{mount_point}/{index}b", b"content")
        else:
            os.link(f"{mount_point}/{index}a", f"{mount_point}/{index}b")
    names = set(os.listdir(mount_point))
    fixture.export_pool(pool)
    failure = None
    for _ in range(ATTEMPT_COUNT):
        with open(fixture.get_path("backup.tar"), "rb") as stream:
            importer = fixture.start_poolfs("import", pool, stdin=stream)
        while importer.poll() is None:
            if missing_names := names - set(os.listdir(mount_point)):
                failure = f"a listing during the import lacks {sorted(missing_names)[:3]}"
                importer.kill()
                importer.wait()
        if missing_names := names - set(os.listdir(mount_point)):
            return (
                f"{failure}; after the import was killed, {sorted(missing_names)[:3]} stay missing"
            )
    return failure


run_test(check_behaviour)
