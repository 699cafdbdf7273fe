#!/usr/bin/env python3
"""`mkfs --force` gives nobody access to the pool who had none before.

The pool has mode 0600 and group 3000, and an ACL lets one further user open it, as after
`setfacl -m u:2001:rw`. A member of group 3000 must stay excluded. With --control there is no ACL.
"""
import os
import struct

from harness.access_cluster import AccessCluster
from harness.listener_cluster import run_test
from harness.users import run_as_user
from harness.verdict import SetupError

ACL_USER_ID, MEMBER_ID, GROUP_ID, NO_ID = 2001, 2002, 3000, 0xFFFFFFFF
# Tag, permissions and ID: the owner, the further user, the group, the mask and others.
ACL_ENTRIES = [
    (0x01, 6, NO_ID),
    (0x02, 6, ACL_USER_ID),
    (0x04, 0, NO_ID),
    (0x10, 6, NO_ID),
    (0x20, 0, NO_ID),
]


def test(binary, is_control):
    with AccessCluster(binary, "64M") as cluster:

        def can_open_pool(uid, groups=()):
            return (
                run_as_user(
                    uid, lambda: os.close(os.open(cluster.pool_file, os.O_RDWR)), groups=groups
                )
                is None
            )

        os.chown(cluster.pool_file, 0, GROUP_ID)
        if not is_control:
            os.setxattr(
                cluster.pool_file,
                "system.posix_acl_access",
                struct.pack("<I", 2)
                + b"".join(struct.pack("<HHI", *entry) for entry in ACL_ENTRIES),
            )
        if can_open_pool(MEMBER_ID, [GROUP_ID]):
            raise SetupError("the group can open the first pool")
        cluster.run_command(
            "mkfs", cluster.pool_file, "--force", *cluster.mkfs_options, check=False
        )
        print(f"user {ACL_USER_ID} can open the new pool: {can_open_pool(ACL_USER_ID)}")
        return (
            ["a member of the group can now read and write the pool"]
            if can_open_pool(MEMBER_ID, [GROUP_ID])
            else []
        )


run_test(test)
