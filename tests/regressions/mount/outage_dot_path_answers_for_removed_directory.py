#!/usr/bin/env python3
"""Another host has removed a directory that a remote host has seen, and the server is killed. A
path to that directory which ends with `/.` must give an error other than EEXIST (P2). With
--control, the server keeps running.
"""
import ctypes
import os

from harness.mount_cluster import run_test
from harness.system_calls import get_errno_name

IN_MODIFY = 2
libc = ctypes.CDLL(None, use_errno=True)


def add_watch(path):
    if libc.inotify_add_watch(libc.inotify_init(), path.encode(), IN_MODIFY) < 0:
        raise OSError(ctypes.get_errno(), "inotify_add_watch")


def test_outage(cluster, is_control):
    (remote,) = cluster.start_hosts(1, mount_options=["--reconnect-timeout", "1s"])
    cluster.url = cluster.pool
    mapped = cluster.add_host()
    directory, link = f"{remote}/removed", f"{cluster.directory}/link"
    os.mkdir(directory)
    os.symlink(directory, link)
    os.stat(directory)
    os.rmdir(f"{mapped}/removed")
    if not is_control:
        cluster.server.kill()
        cluster.server.wait()
    outcomes = {
        "mkdir(link/.)": get_errno_name(os.mkdir, f"{link}/."),
        "open(link/., O_PATH)": get_errno_name(os.open, f"{link}/.", os.O_PATH),
        "inotify_add_watch(removed/.)": get_errno_name(add_watch, f"{directory}/."),
    }
    wrong = {call: name or "success" for call, name in outcomes.items() if name in (None, "EEXIST")}
    return f"these calls report the removed directory: {wrong}" if wrong else None


run_test(test_outage, "tcp")
