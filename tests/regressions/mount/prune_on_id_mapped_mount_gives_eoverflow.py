#!/usr/bin/env python3
"""A user may prune what rm would let them remove (docs/guide/prune.md).

A user of an id-mapped mount prunes a directory that every user may change. Its namespace also has
the daemon's plain mount, so the daemon grants only the permissions of all users. With --control,
the namespace has only the id-mapped mount.
"""
import ctypes
import os
import shutil

from harness.files import write_with_parents
from harness.mounts import detach_mount, enter_private_mount_namespace
from harness.operator_cluster import run_test
from harness.users import switch_user
from harness.verdict import SetupError
from harness.waiting import wait_until

AT_FDCWD, AT_EMPTY_PATH = -100, 0x1000
OPEN_TREE_CLONE, MOUNT_ATTR_IDMAP, MOVE_MOUNT_F_EMPTY_PATH = 1, 0x100000, 4
USER_ID, ID_OFFSET = 1234, 100000


def bind_with_id_mapping(fixture, source, target):
    pid = fixture.start_program(["unshare", "--user", "sleep", "100"]).pid
    path = f"/proc/{pid}/ns/user"
    wait_until(lambda: os.readlink(path) != os.readlink("/proc/self/ns/user"), 30)
    for name in ("uid_map", "gid_map"):
        with open(f"/proc/{pid}/{name}", "w") as file:
            file.write(f"0 {ID_OFFSET} 65536\n")
    libc = ctypes.CDLL(None, use_errno=True)
    tree = libc.open_tree(AT_FDCWD, source.encode(), OPEN_TREE_CLONE)
    attributes = (ctypes.c_uint64 * 4)(MOUNT_ATTR_IDMAP, 0, 0, os.open(path, os.O_RDONLY))
    if libc.mount_setattr(
        tree, b"", AT_EMPTY_PATH, attributes, ctypes.c_size_t(ctypes.sizeof(attributes))
    ) or libc.move_mount(tree, b"", AT_FDCWD, target.encode(), MOVE_MOUNT_F_EMPTY_PATH):
        raise SetupError(f"cannot create the id-mapped mount: errno {ctypes.get_errno()}")
    os.close(tree)


def check_behaviour(fixture):
    binary = shutil.copy(fixture.binary, fixture.get_path("poolfs"))
    source = fixture.mount_pool(fixture.create_pool("pool"), "--allow-other", "--allow-idmap")
    target = fixture.get_path("target")
    os.mkdir(target)
    bind_with_id_mapping(fixture, source, target)
    for _ in range(10):
        write_with_parents(f"{source}/cache/cas/{os.urandom(32).hex()}", b"x")
    for name in "cache", "cache/cas":
        os.chmod(f"{source}/{name}", 0o777)

    def prepare_job():
        if fixture.is_control:
            enter_private_mount_namespace()
            detach_mount(source)
        switch_user(ID_OFFSET + USER_ID)
        os.unlink(f"{target}/cache/cas/{os.listdir(f'{target}/cache/cas')[0]}")

    arguments = ("prune", f"{target}/cache", "--max-size", "0")
    result = fixture.run_command(*arguments, binary=binary, preexec_fn=prepare_job, check=False)
    if names := os.listdir(f"{source}/cache/cas"):
        return f"unlink() works, but prune leaves {len(names)} entries: {result.stderr}"
    return None


run_test(check_behaviour)
