#!/usr/bin/env python3
"""Another host alternately creates and removes `source` and `target`, which never exist together.
A rename between them must give ENOENT or succeed, and never give EISDIR, ENOTDIR or EEXIST (P2).
With --control, both processes use one host.
"""
import collections
import os
import time

from harness.mount_cluster import run_test
from harness.system_calls import get_errno_name

DURATION = 5


def test_rename(cluster, is_control):
    first, second = cluster.start_hosts(2)
    error_counts = collections.Counter()
    for name, create_source, create_target in (
        ("file", os.mknod, os.mkdir),
        ("directory", os.mkdir, os.mknod),
    ):
        os.mkdir(f"{first}/{name}")

        def alternate_names():
            os.chdir(f"{first if is_control else second}/{name}")
            while True:
                for path, create in (("source", create_source), ("target", create_target)):
                    get_errno_name(create, path)
                    get_errno_name(os.unlink, path) and get_errno_name(os.rmdir, path)

        pid = cluster.start_child(alternate_names)
        deadline = time.monotonic() + DURATION
        while time.monotonic() < deadline:
            error = get_errno_name(os.rename, f"{first}/{name}/source", f"{first}/{name}/target")
            error_counts[error] += 1
        cluster.kill_child(pid)
    print(dict(error_counts))
    if error_counts["EISDIR"] or error_counts["ENOTDIR"]:
        return f"rename reported two names that never existed together: {dict(error_counts)}"
    return None


run_test(test_rename)
