#!/usr/bin/env python3
"""During an outage, rename() must not answer from outdated state (P2).

Another host has removed the directories `source` and `target` before the outage. Each call must
then fail with EIO, ENOMEM or ENOENT. With --control they were regular files.
"""
import ctypes
import errno
import os
import signal
import time

from harness.files import write_file
from harness.load_cluster import run_test

AT_FDCWD, RENAME_NOREPLACE, RENAME_EXCHANGE = -100, 1, 2
C_LIBRARY = ctypes.CDLL(None, use_errno=True)
CASES = {
    "rename(source, target, NOREPLACE)": ("source", "target", RENAME_NOREPLACE),
    "rename(kept, target, NOREPLACE)": ("kept", "target", RENAME_NOREPLACE),
    "rename(source, source)": ("source", "source", 0),
    "rename(source, source, EXCHANGE)": ("source", "source", RENAME_EXCHANGE),
    "rename(source, target)": ("source", "target", 0),
}


def test_outage(cluster, is_control):
    cluster.create_pool(is_remote=True)
    first, second = cluster.start_host("--reconnect-timeout", "2s"), cluster.start_host()
    for index in range(len(CASES)):
        os.mkdir(f"{first}/kept{index}")
        for name in (f"source{index}", f"target{index}"):
            write_file(f"{first}/{name}", b"") if is_control else os.mkdir(f"{first}/{name}")
            os.unlink(f"{second}/{name}") if is_control else os.rmdir(f"{second}/{name}")
    time.sleep(4)  # Longer than the documented lifetime of the kernel's state.
    cluster.server.send_signal(signal.SIGKILL)
    wrong_results = {}
    for index, (case, (source, target, flags)) in enumerate(CASES.items()):
        source_path, target_path = (f"{first}/{name}{index}".encode() for name in (source, target))
        if C_LIBRARY.renameat2(AT_FDCWD, source_path, AT_FDCWD, target_path, flags) == 0:
            wrong_results[case] = "success"
        elif ctypes.get_errno() not in (errno.EIO, errno.ENOMEM, errno.ENOENT):
            wrong_results[case] = errno.errorcode[ctypes.get_errno()]
    if wrong_results:
        return f"calls on names that were removed 4 s before the outage: {wrong_results}"


run_test(test_outage)
