#!/usr/bin/env python3
"""An image has no ACLs, so a file's group gets the intersection of its entry and the mask."""
import os
import struct
import subprocess

from harness.files import write_file
from harness.operator_cluster import run_test

# The permissions of the group's entry and of the mask.
PERMISSIONS = {"masked": (6, 0), "denied": (0, 6), "partial": (6, 5)}


def check_behaviour(fixture):
    source = fixture.get_path("source")
    os.mkdir(source)
    for name, (group, mask) in PERMISSIONS.items():
        write_file(f"{source}/{name}", b"private")
        entries = ((1, 6, -1), (2, 6, 1234), (4, group, -1), (16, mask, -1), (32, 0, -1))
        acl = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries)
        os.setxattr(f"{source}/{name}", "system.posix_acl_access", acl)
    pool = fixture.create_pool("pool")
    root = fixture.mount_pool(pool)
    fixture.create_image_directory(root)
    failures = []
    for index, options in enumerate((["--acls"], ["--xattrs"], ["--acls", "--xattrs"])):
        archive = fixture.get_path(f"source{index}.tar")
        subprocess.run(["tar", *options, "-C", source, "-cf", archive, "."], check=True)
        fixture.run_command("image", "add", pool, f"images/{index}", archive)
        for name, (group, mask) in PERMISSIONS.items():
            mode = os.stat(f"{root}/images/{index}/{name}").st_mode & 0o777
            if mode != 0o600 | (group & mask) << 3:
                failures.append(f"with {options}, {name} has the mode {mode:o}")
    return "; ".join(failures)


run_test(check_behaviour)
