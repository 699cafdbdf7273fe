#!/usr/bin/env python3
"""Host A creates a file, and host B replaces it with a symbolic link. A process of host A renames
that name, in a Landlock domain that forbids only the creation of regular files. Expected: the
rename succeeds. With --control, the hosts presume no lookup.
"""
import ctypes
import errno
import os
import struct

from harness.mount_cluster import run_test
from harness.verdict import SetupError

libc = ctypes.CDLL(None, use_errno=True)
SYS_LANDLOCK_CREATE_RULESET, SYS_LANDLOCK_RESTRICT_SELF = 444, 446
LANDLOCK_ACCESS_FS_MAKE_REG = 1 << 8


def rename_in_domain(source, target):
    """Returns the errno, or 0. Root enters a domain without no_new_privs."""
    rules = struct.pack("Q", LANDLOCK_ACCESS_FS_MAKE_REG)
    ruleset = libc.syscall(SYS_LANDLOCK_CREATE_RULESET, rules, len(rules), 0)
    if ruleset < 0 or libc.syscall(SYS_LANDLOCK_RESTRICT_SELF, ruleset, 0) != 0:
        raise SetupError(f"Landlock gives errno {ctypes.get_errno()}")
    return ctypes.get_errno() if libc.rename(source.encode(), target.encode()) else 0


def test_rename(cluster, is_control):
    options = ["--presume-lookups", "no" if is_control else "yes"]
    first, second = cluster.start_hosts(2, mount_options=options)
    os.close(os.open(f"{first}/source", os.O_WRONLY | os.O_CREAT | os.O_EXCL))
    os.unlink(f"{second}/source")
    os.symlink("content", f"{second}/source")
    pid = cluster.start_child(rename_in_domain, f"{first}/source", f"{first}/target")
    if (status := cluster.wait_for_child(pid)) not in (0, errno.EACCES):
        raise SetupError(f"the renaming process ended with status {status}")
    return "the rename of a symbolic link gives EACCES" if status else None


run_test(test_rename, "tcp")
