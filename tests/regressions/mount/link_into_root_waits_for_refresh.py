#!/usr/bin/env python3
"""A user links another user's file into the mount's root after another host's chmod. No thread of
the daemon may wait for the root's lock, which the link holds. With --control, chmod runs on the
same host. The bug needs fs.protected_hardlinks = 1.
"""
import contextlib
import glob
import os
import re
import time
import urllib.request

from harness.files import read_file, write_file
from harness.mount_cluster import run_test
from harness.mounts import drop_unused_entries
from harness.network import find_free_port
from harness.waiting import wait_or_fail


def is_waiting_for_directory_lock(pid):
    for task in glob.glob(f"/proc/{pid}/task/*"):
        with contextlib.suppress(OSError):
            if b"(fuse-node) D" in read_file(f"{task}/stat"):
                stack = read_file(f"{task}/stack")
                if b"path_openat" in stack or b"path_lookupat" in stack:
                    return True
    return False


def has_handled_forget(metrics_address):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://{metrics_address}/metrics", timeout=20) as response:
        return re.search(rb'_count{operation="(batch_)?forget"} [1-9]', response.read())


def test_link(cluster, is_control):
    [first] = cluster.start_hosts(1, mount_options=["--allow-other"])
    metrics_address = f"127.0.0.1:{find_free_port()}"
    second = cluster.add_host(["--allow-other", "--metrics-listen", metrics_address])
    os.statvfs(second)  # Returns once the daemon has looked up its hidden directory.

    # The daemon learns of the dropped entry by an asynchronous FORGET.
    def try_drop_hidden_directory():
        drop_unused_entries(second)
        return has_handled_forget(metrics_address)

    wait_or_fail(try_drop_hidden_directory, 30, "the FORGET of the hidden directory")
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
