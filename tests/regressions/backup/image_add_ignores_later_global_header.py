#!/usr/bin/env python3
"""`image add` must refuse a global pax header in mid-stream that sets the owner of later files.

`tar --concatenate` leaves such a header. With --control, it has only a comment.
"""
import io
import tarfile

from harness.files import MIB, write_file
from harness.operator_cluster import run_test


def make_entries(name, size, global_records):
    output = io.BytesIO()
    archive = tarfile.open(fileobj=output, mode="w", pax_headers=global_records)
    member = tarfile.TarInfo(name)
    member.size = size
    archive.addfile(member, io.BytesIO(b"x" * size))
    return output.getvalue()


def check_behaviour(fixture):
    pool = fixture.create_pool("pool")
    fixture.create_image_directory(fixture.mount_pool(pool))
    records = {"comment" if fixture.is_control else "uid": "77"}
    stream = make_entries("first", 20 * MIB + 1, {}) + make_entries("second", 1, records)
    write_file(source := fixture.get_path("source.tar"), stream + bytes(1024))
    result = fixture.run_command("image", "add", pool, "images/a", source, check=fixture.is_control)
    if not fixture.is_control and "global pax header" not in result.stderr:
        return f"a global uid gives {result}"
    return None


run_test(check_behaviour)
