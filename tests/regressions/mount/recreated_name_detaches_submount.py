#!/usr/bin/env python3
"""One host renames a directory that has a tmpfs below it and creates a new directory under the old
name (`mv work work.old; mkdir work`), while its other processes look up that name. Expected: the
tmpfs stays mounted. With --control, no new directory is created.
"""
import ctypes
import os
import subprocess
import time

from posix_harness import SetupError, read_file, run_test

CLONE_NEWNS = 0x20000
LOOKUP_PROCESS_COUNT, DURATION_SECONDS = 2, 30


def test_rotation(cluster, is_control):
    if ctypes.CDLL(None).unshare(CLONE_NEWNS):
        raise SetupError("unshare(CLONE_NEWNS) failed")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    (mount,) = cluster.start_hosts(1)
    os.chdir(mount)
    os.makedirs("work0/scratch")
    subprocess.run(["mount", "-t", "tmpfs", "scratch", "work0/scratch"], check=True)

    def look_up_repeatedly():
        while True:
            for name in ("work0", "work1"):
                os.access(name, os.F_OK)

    for _ in range(LOOKUP_PROCESS_COUNT):
        cluster.start_child(look_up_repeatedly)
    deadline, index = time.monotonic() + DURATION_SECONDS, 0
    while time.monotonic() < deadline:
        source, target = f"work{index % 2}", f"work{1 - index % 2}"
        index += 1
        os.rename(source, target)
        if not is_control:
            os.mkdir(source)
        time.sleep(0.002)
        if not is_control:
            os.rmdir(source)
        if b"/scratch " not in read_file("/proc/self/mountinfo"):
            return f"the tmpfs is unmounted after {index} renames"
    return None


run_test(test_rotation)
