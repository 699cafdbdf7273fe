#!/usr/bin/env python3
"""A host whose daemon is not root renames a directory that has a tmpfs below it, while three of its
processes look up its names. Expected: the tmpfs stays mounted. With --control, they are left out.
"""
import mmap
import os
import signal

from access_harness import Cluster, check_call_result, libc, run_test

DAEMON_ID, RENAME_COUNT = 65534, 300


def start_reader(mount, shared_index):
    if (pid := os.fork()) == 0:
        try:
            while True:
                index = shared_index[0]
                for offset in (0, -1, 1):
                    os.path.exists(f"{mount}/name{index + offset}")
        finally:
            os._exit(0)
    return pid


def has_tmpfs():
    with open("/proc/self/mountinfo") as table:
        return "/scratch " in table.read()


def test_renames(binary, is_control):
    with Cluster(binary) as cluster:
        cluster.use_daemon_user(DAEMON_ID)
        mount = cluster.start_host(
            "--allow-other", has_listener=False, capability="dac_read_search"
        ).path
        os.makedirs(f"{mount}/name0/scratch")
        shared_index = memoryview(mmap.mmap(-1, 8)).cast("q")
        mount_point = f"{mount}/name0/scratch".encode()
        check_call_result(libc.mount(b"tmpfs", mount_point, b"tmpfs", 0, None))
        reader_pids = [start_reader(mount, shared_index) for _ in range(0 if is_control else 3)]
        try:
            for rename_count in range(1, RENAME_COUNT + 1):
                os.rename(f"{mount}/name{rename_count - 1}", f"{mount}/name{rename_count}")
                shared_index[0] = rename_count
                if not has_tmpfs():
                    return [f"the tmpfs is unmounted after {rename_count} renames"]
        finally:
            for pid in reader_pids:
                os.kill(pid, signal.SIGKILL)
                os.waitpid(pid, 0)
        return []


run_test(test_renames)
