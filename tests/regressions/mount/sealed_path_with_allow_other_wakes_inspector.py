#!/usr/bin/env python3
"""With --allow-other, the kernel sends a GETATTR for the root in each path to a sealed file. The
daemon must answer it without its server and without a second thread, and stat() of the root must
stay current. A path through a bind mount of the sealed directory must need no daemon at all.
With --control, the mount lacks --allow-other.
"""
import glob
import os
import re
import signal
import subprocess

from harness.files import read_file, write_file
from harness.mount_cluster import run_test

CALL_COUNT = 1000


def count_inspector_switches(pid):
    statuses = [read_file(path) for path in glob.glob(f"/proc/{pid}/task/*/status")]
    return sum(
        int(re.search(rb"\nvoluntary_ctxt_switches:\s*(\d+)", status)[1])
        for status in statuses
        if status.startswith(b"Name:\tfuse-inspect\n")
    )


def stat_while_paused(process, path):
    """The timeout of the harness ends a call that waits for `process`."""
    process.send_signal(signal.SIGSTOP)
    try:
        for _ in range(CALL_COUNT):
            os.stat(path)
    finally:
        process.send_signal(signal.SIGCONT)


def test_lookups(cluster, is_control):
    base = f"{cluster.directory}/base"
    os.makedirs(f"{base}/usr")
    write_file(f"{base}/usr/header", b"")
    host, other_host = cluster.start_hosts(
        2, ["--base", base, "--seal", "usr"], [] if is_control else ["--allow-other"]
    )
    daemon = cluster.daemons[0]
    os.stat(f"{host}/usr/header")
    initial_count = count_inspector_switches(daemon.pid)
    stat_while_paused(cluster.server, f"{host}/usr/header")
    switch_count = count_inspector_switches(daemon.pid) - initial_count
    if switch_count >= CALL_COUNT / 2:
        return f"{CALL_COUNT} stat() calls woke an inspection thread {switch_count} times"

    link_count = os.stat(host).st_nlink
    os.mkdir(f"{other_host}/directory")
    os.stat(f"{host}/usr/header")
    if os.stat(host).st_nlink != link_count + 1:
        return "stat() of the root missed the mkdir() of another host"

    bind_path = f"{cluster.directory}/bind"
    os.mkdir(bind_path)
    subprocess.run(["mount", "--bind", f"{host}/usr", bind_path], check=True, timeout=20)
    try:
        stat_while_paused(daemon, f"{bind_path}/header")
    finally:
        subprocess.run(["umount", bind_path], check=True, timeout=20)


run_test(test_lookups, backend="tcp")
