#!/usr/bin/env python3
"""The daemon of host A is not root. A is unmounted with `fusermount3 -uz` while a process has a
mapping of `shared`. Host B extends that file, and then shortens it. Expected: the process can lock
another file each time, and its mapping then shows B's change. With --control, A stays mounted.
"""
import ctypes
import fcntl
import mmap
import os
import subprocess

from harness.access_cluster import AccessCluster
from harness.files import write_file
from harness.listener_cluster import run_test
from harness.system_calls import libc
from harness.users import run_as_user

DAEMON_ID = 65534
libc.mmap.restype = ctypes.c_void_p


def lock_after_changes(first, second, is_control):
    for name in ("shared", "unrelated"):
        write_file(f"{second}/{name}", b"a" * 100)
    shared, unrelated = (os.open(f"{first}/{name}", os.O_RDWR) for name in ("shared", "unrelated"))
    address = libc.mmap(
        None, ctypes.c_size_t(8192), mmap.PROT_READ, mmap.MAP_SHARED, shared, ctypes.c_long(0)
    )
    matches = [ctypes.string_at(address, 100) == b"a" * 100]
    if not is_control:
        subprocess.run(["fusermount3", "-uz", first], check=True)
    for content in (b"a" * 100 + b"b" * 5000, b"c" * 50):
        write_file(f"{second}/shared", content)
        fcntl.flock(unrelated, fcntl.LOCK_EX)
        matches.append(ctypes.string_at(address, len(content)) == content)
        fcntl.flock(unrelated, fcntl.LOCK_UN)
    return matches


def test_locks(binary, is_control):
    with AccessCluster(binary) as cluster:
        cluster.use_daemon_user(DAEMON_ID)
        first, second = (cluster.start_host(has_listener=False).path for _ in range(2))
        cluster.daemon_uid = None
        os.chmod(cluster.start_host(has_listener=False).path, 0o777)
        result = run_as_user(DAEMON_ID, lambda: lock_after_changes(first, second, is_control))
        return [] if result == [True] * 3 else [f"the locks and loads have the result {result}"]


run_test(test_locks)
