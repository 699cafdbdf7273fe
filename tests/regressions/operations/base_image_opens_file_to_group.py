#!/usr/bin/env python3
"""The base image has no ACLs, so it must not give a file's group the permissions of the ACL's mask.
The control has no ACL.
"""
import os
import struct

from harness.files import write_file
from harness.operator_cluster import run_test

# user::rw-, user:1234:rw-, group::---, mask::rw-, other::---
ACL_ENTRIES = ((1, 6, -1), (2, 6, 1234), (4, 0, -1), (16, 6, -1), (32, 0, -1))


def check_behaviour(fixture):
    base = fixture.get_path("base")
    os.mkdir(base)
    write_file(base + "/file", b"private")
    os.chmod(base + "/file", 0o600)
    if not fixture.is_control:
        acl = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in ACL_ENTRIES)
        os.setxattr(base + "/file", "system.posix_acl_access", acl)
    mount_point = fixture.mount_pool(fixture.create_pool("pool", "--base", base))
    mode = os.stat(mount_point + "/file").st_mode & 0o777
    return mode != 0o600 and f"the mode is {mode:o}"


run_test(check_behaviour)
