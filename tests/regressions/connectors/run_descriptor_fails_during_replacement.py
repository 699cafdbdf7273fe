#!/usr/bin/env python3
"""No call of a program under `poolfs run` may fail because of `poolfs mount --replace`.

The program repeatedly opens a file that never changes, duplicates the descriptor, reads and closes.
Meanwhile the daemon is replaced up to 30 times. The control runs the program without `poolfs run`.
"""
import os
import subprocess
import sys
import time

from harness.client_cluster import ClientCluster
from harness.files import write_with_parents
from harness.listener_cluster import run_test
from harness.verdict import SetupError
from harness.waiting import wait_until

READER = """
import os, sys
while True:
    descriptor = os.open(sys.argv[1], os.O_RDONLY)
    os.close(os.dup(descriptor))
    assert os.read(descriptor, 100) == b"0123456789"
    os.close(descriptor)
"""


def check_replacements(binary, is_control):
    with ClientCluster(binary, mkfs_options=["--max-hosts", "64"]) as cluster:
        host = cluster.start_host()
        path = f"{host.path}/input"
        write_with_parents(path, b"0123456789")
        prefix = [] if is_control else [binary, "run", "--"]
        reader = subprocess.Popen(
            [*prefix, "/usr/bin/python3", "-S", "-c", READER, path],
            stderr=subprocess.PIPE,
            text=True,
        )
        replacement_count, deadline = 0, time.monotonic() + 60
        try:
            while replacement_count < 30 and reader.poll() is None and time.monotonic() < deadline:
                time.sleep(0.2)
                old_daemon = host.process
                host.process = cluster.start_process(
                    host.name,
                    "mount",
                    "--replace",
                    cluster.pool,
                    host.path,
                    "--foreground",
                    "--fuse-transport",
                    "dev",
                )
                if not wait_until(lambda: old_daemon.poll() is not None, 40):
                    old_daemon.kill()
                    raise SetupError("the replaced daemon has not exited after 40 s")
                replacement_count += 1
                wait_until(lambda: reader.poll() is not None, 0.2)
            has_failed = reader.poll() is not None
        finally:
            reader.kill()
        print("replacement count:", replacement_count)
        return [reader.stderr.read().splitlines()[-1]] if has_failed else []


# A copy of the mount in another program's mount namespace would keep the old daemon running.
if "CONNECTORS_HAS_NAMESPACE" not in os.environ:
    os.environ["CONNECTORS_HAS_NAMESPACE"] = "1"
    os.execvp("unshare", ["unshare", "--mount", sys.executable, *sys.argv])
run_test(check_replacements)
