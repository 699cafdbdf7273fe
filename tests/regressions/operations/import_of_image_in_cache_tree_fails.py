#!/usr/bin/env python3
"""`cache create` accepts the directory of an image, so `import` must restore that pool. The image
exceeds the tree's budget, which must not count it."""
import os

from harness.files import read_file, write_file
from harness.operator_cluster import run_test

CONTENT = os.urandom(24 << 20)


def check_behaviour(fixture):
    pool = fixture.create_pool("pool")
    root = fixture.mount_pool(pool)
    fixture.create_image_directory(root)
    fixture.add_image(pool, "images/tools", {"file": CONTENT})
    write_file(f"{root}/result", b"result")
    fixture.run_command("cache", "create", f"{root}/images", "--max-size", "16M")
    fixture.export_pool(pool)
    copy = fixture.create_pool("copy")
    for _ in range(2):
        if (result := fixture.import_pool(copy)).returncode != 0:
            return f"the import fails: {result.stderr}"
    fixture.run_command("fsck", copy, "--data")
    copy_root = fixture.mount_pool(copy)
    contents = [read_file(f"{copy_root}/{path}") for path in ("images/tools/file", "result")]
    return None if contents == [CONTENT, b"result"] else "the import has another content"


run_test(check_behaviour)
