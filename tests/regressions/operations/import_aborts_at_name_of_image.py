#!/usr/bin/env python3
"""The stream has a directory and a file where the pool has images. `import` must report both, and
restore the other files, including the hard links of omitted ones."""
import os
import shutil

from harness.files import read_file, write_file
from harness.operator_cluster import run_test

OTHER_PATHS = ["images/directory-2", "link1", "link2", "result"]


def check_behaviour(fixture):
    pool = fixture.create_pool("pool")
    root = fixture.mount_pool(pool)
    fixture.create_image_directory(root)
    os.makedirs(f"{root}/images/directory/child")
    for path in "images/directory/child/file", "images/file", "images/directory-2", "result":
        write_file(f"{root}/{path}", b"old")
    for path in "images/directory/link", "link1", "link2":
        os.link(f"{root}/images/directory/child/file", f"{root}/{path}")
    fixture.export_pool(pool)
    shutil.rmtree(f"{root}/images/directory")
    for path in "images/file", *OTHER_PATHS:
        os.unlink(f"{root}/{path}")
    for name in "directory", "file":
        fixture.add_image(pool, f"images/{name}", {"file": b"new"})

    result = fixture.import_pool(pool)
    for name in "directory", "file":
        if result.returncode == 0 or f"omitted ./images/{name}" not in result.stderr:
            return f"the import does not report images/{name}: {result.stderr}"
        assert read_file(f"{root}/images/{name}/file") == b"new"
    for path in OTHER_PATHS:
        if not os.path.exists(f"{root}/{path}") or read_file(f"{root}/{path}") != b"old":
            return f"{path} is not restored: {result.stderr}"
    link_count = os.stat(f"{root}/link1").st_nlink
    return None if link_count == 2 else f"link1 has {link_count} links, expected 2"


run_test(check_behaviour)
