#!/usr/bin/env python3
"""A user links another user's file into the mount's root after another host's chmod. No thread of
the daemon may wait for the root's lock, which the link holds. With --control, chmod runs on the
same host. The bug needs fs.protected_hardlinks = 1.
"""
import contextlib
import glob
import os
import time

from harness.files import read_file, write_file
from harness.hidden_directory import drop_hidden_directory
from harness.mount_cluster import run_test
from harness.network import find_free_port


def is_waiting_for_directory_lock(pid):
    for task in glob.glob(f"/proc/{pid}/task/*"):
        with contextlib.suppress(OSError):
            if b"(fuse-node) D" in read_file(f"{task}/stat"):
                stack = read_file(f"{task}/stack")
                if b"path_openat" in stack or b"path_lookupat" in stack:
                    return True
    return False


def test_link(cluster, is_control):
    [first] = cluster.start_hosts(1, mount_options=["--allow-other"])
    metrics_port = find_free_port()
    second = cluster.add_host(["--allow-other", f"--metrics-listen=127.0.0.1:{metrics_port}"])
    os.statvfs(second)  # Returns once the daemon has looked up its hidden directory.
    drop_hidden_directory(second, metrics_port)
    os.chmod(first, 0o777)
    write_file(f"{first}/file", b"x")
    os.open(f"{second}/file", os.O_PATH)
    os.chmod(f"{second if is_control else first}/file", 0o666)

    def link_file():
        os.setuid(1234)
        os.link(f"{second}/file", f"{second}/link")

    if is_control:
        os.stat(f"{second}/file")
    pid = cluster.start_child(link_file)
    while not os.waitid(os.P_PID, pid, os.WEXITED | os.WNOHANG | os.WNOWAIT):
        if is_waiting_for_directory_lock(cluster.daemons[1].pid):
            return "the link waits for a lookup of the daemon, which waits for the link"
        time.sleep(0.05)
    if cluster.wait_for_child(pid):
        return "a permitted link of an existing file failed"


run_test(test_link)
