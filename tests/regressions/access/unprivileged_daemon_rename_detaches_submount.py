#!/usr/bin/env python3
"""A host whose daemon is not root renames a directory that has a tmpfs below it, while three of its
processes look up its names. Expected: EBUSY, and the tmpfs stays mounted. The rename succeeds after
the unmount. With --control, there is no tmpfs.
"""
import os
import signal

from harness.access_cluster import AccessCluster
from harness.files import write_file
from harness.listener_cluster import run_test
from harness.system_calls import check_call_result, get_outcome, libc

DAEMON_ID, RENAME_COUNT = 65534, 100
MNT_DETACH = 2


def start_reader(mount):
    if (pid := os.fork()) == 0:
        try:
            while True:
                for name in ("source", "target"):
                    os.path.exists(f"{mount}/{name}")
        finally:
            os._exit(0)
    return pid


def check_refused_renames(mount):
    mount_point = f"{mount}/source/scratch"
    check_call_result(libc.mount(b"tmpfs", mount_point.encode(), b"tmpfs", 0, None))
    write_file(f"{mount_point}/data", b"content")
    for rename_count in range(1, RENAME_COUNT + 1):
        outcome = get_outcome(lambda: os.rename(f"{mount}/source", f"{mount}/target"))
        if outcome != "EBUSY" or os.listdir(mount) != ["source"]:
            return [f"rename {rename_count} gave {outcome}, and left {os.listdir(mount)}"]
        if os.listdir(mount_point) != ["data"]:
            return [f"the tmpfs is unmounted after {rename_count} renames"]
    check_call_result(libc.umount2(mount_point.encode(), MNT_DETACH))
    return []


def test_renames(binary, is_control):
    with AccessCluster(binary) as cluster:
        cluster.use_daemon_user(DAEMON_ID)
        mount = cluster.start_host(
            "--allow-other", has_listener=False, capability="dac_read_search"
        ).path
        os.makedirs(f"{mount}/source/scratch")
        reader_pids = [start_reader(mount) for _ in range(3)]
        try:
            if not is_control and (failures := check_refused_renames(mount)):
                return failures
            os.rename(f"{mount}/source", f"{mount}/target")
        finally:
            for pid in reader_pids:
                os.kill(pid, signal.SIGKILL)
                os.waitpid(pid, 0)
        return []


run_test(test_renames)
