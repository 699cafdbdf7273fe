#!/usr/bin/env python3
"""The daemon of host A is not root. A is unmounted with `fusermount3 -uz` while a process has a
mapping of `shared`, but no descriptor of it. Host B extends that file. Expected: the process can
lock another file. With --control, A stays mounted.
"""
import ctypes
import fcntl
import mmap
import os
import subprocess

from harness.access_cluster import AccessCluster
from harness.files import write_file
from harness.listener_cluster import run_test
from harness.system_calls import get_outcome, libc
from harness.users import run_as_user

DAEMON_ID = 65534
libc.mmap.restype = ctypes.c_void_p


def lock_after_extension(first, second, is_control):
    for name in ("shared", "unrelated"):
        write_file(f"{second}/{name}", b"a" * 100)
    shared, unrelated = (os.open(f"{first}/{name}", os.O_RDWR) for name in ("shared", "unrelated"))
    address = libc.mmap(
        None, ctypes.c_size_t(4096), mmap.PROT_READ, mmap.MAP_SHARED, shared, ctypes.c_long(0)
    )
    ctypes.string_at(address, 100)
    os.close(shared)
    if not is_control:
        subprocess.run(["fusermount3", "-uz", first], check=True)
    os.truncate(f"{second}/shared", 200)
    return get_outcome(lambda: fcntl.flock(unrelated, fcntl.LOCK_EX))


def test_lock(binary, is_control):
    with AccessCluster(binary) as cluster:
        cluster.use_daemon_user(DAEMON_ID)
        first, second = (cluster.start_host(has_listener=False).path for _ in range(2))
        cluster.daemon_uid = None
        os.chmod(cluster.start_host(has_listener=False).path, 0o777)
        result = run_as_user(DAEMON_ID, lambda: lock_after_extension(first, second, is_control))
        return [] if result is None else [f"the flock gives {result}"]


run_test(test_lock)
