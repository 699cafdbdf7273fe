#!/usr/bin/env python3
"""A sandbox that makes its copy of the mount read-only during `mount --replace` must not be able to
write afterwards. Race. The control has no replacement."""
import ctypes
import os
import threading
from concurrent.futures import ThreadPoolExecutor

from harness.operator_cluster import run_test
from harness.system_calls import CLONE_NEWNS

MS_BIND, MS_SHARED, RECURSIVE_SLAVE, REMOUNT_READ_ONLY = 0x1000, 0x100000, 0x84000, 0x1027
SANDBOX_COUNT = 100
libc = ctypes.CDLL(None)


def call_mount(path, flags):
    return libc.mount(path.encode(), path.encode(), None, ctypes.c_ulong(flags), None) == 0


def loses_restriction(path, has_ended):
    assert libc.unshare(CLONE_NEWNS) == 0 and call_mount("/", RECURSIVE_SLAVE)
    is_restricted = call_mount(path, REMOUNT_READ_ONLY)
    has_ended.wait()
    return is_restricted and not os.statvfs(path).f_flag & os.ST_RDONLY


def check_behaviour(fixture):
    pool, parent = fixture.create_pool("pool"), fixture.get_path("mnt")
    os.makedirs(parent + "/pool")
    assert call_mount(parent, MS_BIND) and call_mount(parent, MS_SHARED)
    path = fixture.mount_pool(pool, mount_point=parent + "/pool")
    has_ended = threading.Event()

    def replace_daemon():
        try:
            if not fixture.is_control:
                fixture.mount_pool(pool, "--replace", mount_point=path)
        finally:
            has_ended.set()

    with ThreadPoolExecutor(1) as operator, ThreadPoolExecutor(SANDBOX_COUNT) as sandboxes:
        results = [sandboxes.submit(loses_restriction, path, has_ended)]
        replacement = operator.submit(replace_daemon)
        while len(results) < SANDBOX_COUNT and not has_ended.wait(0.01):
            results.append(sandboxes.submit(loses_restriction, path, has_ended))
        replacement.result()
        writable_count = sum(result.result() for result in results)
    if writable_count:
        return f"{writable_count} of {len(results)} read-only sandboxes are writable"


run_test(check_behaviour)
