#!/usr/bin/env python3
"""`mount --replace` of an id-mapped mount must not change the owners that its programs see. It may
refuse the mount. The control has no replacement."""
import ctypes
import os

from harness.operator_cluster import run_test
from harness.waiting import wait_until

AT_FDCWD, AT_EMPTY_PATH = -100, 0x1000
OPEN_TREE_CLONE, MOUNT_ATTR_IDMAP, MOVE_MOUNT_F_EMPTY_PATH = 1, 0x100000, 4
OPTIONS = ("--allow-other", "--allow-idmap")


def bind_with_id_mapping(fixture, source, target):
    """The new mount shows user and group 0 as 100000."""
    pid = fixture.start_program(["unshare", "--user", "sleep", "100"]).pid
    path = f"/proc/{pid}/ns/user"
    wait_until(lambda: os.readlink(path) != os.readlink("/proc/self/ns/user"), 30)
    for name in ("uid_map", "gid_map"):
        with open(f"/proc/{pid}/{name}", "w") as file:
            file.write("0 100000 65536\n")
    libc = ctypes.CDLL(None, use_errno=True)
    tree = libc.open_tree(AT_FDCWD, source.encode(), OPEN_TREE_CLONE)
    attributes = (ctypes.c_uint64 * 4)(MOUNT_ATTR_IDMAP, 0, 0, os.open(path, os.O_RDONLY))
    if libc.mount_setattr(
        tree, b"", AT_EMPTY_PATH, attributes, ctypes.c_size_t(ctypes.sizeof(attributes))
    ) or libc.move_mount(tree, b"", AT_FDCWD, target.encode(), MOVE_MOUNT_F_EMPTY_PATH):
        raise OSError(ctypes.get_errno(), "cannot create the id-mapped mount")
    os.close(tree)


def check_behaviour(fixture):
    pool, target = fixture.create_pool("pool"), fixture.get_path("target")
    os.mkdir(target)
    source = fixture.mount_pool(pool, *OPTIONS)
    bind_with_id_mapping(fixture, source, target)
    if not fixture.is_control:
        try:
            fixture.mount_pool(pool, "--replace", *OPTIONS, mount_point=target)
        except RuntimeError as error:
            if "is an id-mapped mount" not in str(error):
                raise
    if (uid := os.stat(target).st_uid) != 100000:
        return f"the root directory has the owner {uid}, expected 100000"


run_test(check_behaviour)
