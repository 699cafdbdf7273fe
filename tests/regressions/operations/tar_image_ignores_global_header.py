#!/usr/bin/env python3
"""`image add` must refuse a global pax header that it cannot apply, and accept a comment."""
import tarfile

from harness.operator_cluster import run_test


def check_behaviour(fixture):
    pool = fixture.create_pool("pool")
    fixture.create_image_directory(fixture.mount_pool(pool))
    archive = fixture.get_path("source.tar")
    for key in "uid", "gid", "mtime", "comment":
        with tarfile.open(archive, "w:gz", pax_headers={"note": "a\n9 uid=1", key: "77"}) as stream:
            stream.addfile(tarfile.TarInfo("file"))
        result = fixture.run_command("image", "add", pool, f"images/{key}", archive, check=False)
        if (f'sets "{key}" in a global pax header' in result.stderr) == (key == "comment"):
            return f"a global {key} gives {result}"
    images = list(fixture.list_images(pool))
    return None if images == ["images/comment"] else f"the pool has the images {images}"


run_test(check_behaviour)
