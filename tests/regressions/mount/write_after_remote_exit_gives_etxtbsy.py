#!/usr/bin/env python3
"""One host has a file open for writing. Another host sets its execute bit, runs it and waits for
its exit. A change through the descriptor must then succeed, since no host runs the program. With
--control, the program is not run.
"""
import collections
import os
import subprocess

from harness.files import read_file, write_file
from harness.mount_cluster import run_test
from harness.system_calls import get_errno_name

ROUND_COUNT = 600
CHANGES = {
    "write": lambda descriptor: os.write(descriptor, b"x"),
    "ftruncate": lambda descriptor: os.ftruncate(descriptor, 1),
    "fallocate": lambda descriptor: os.posix_fallocate(descriptor, 1 << 16, 1),
}


def test_change(cluster, is_control):
    first, second = cluster.start_hosts(2)
    content, error_counts = read_file("/bin/true"), collections.Counter()
    for index in range(ROUND_COUNT):
        name = list(CHANGES)[index % len(CHANGES)]
        write_file(f"{second}/{index}", content)
        descriptor = os.open(f"{first}/{index}", os.O_RDWR)
        os.chmod(f"{second}/{index}", 0o755)
        if not is_control:
            subprocess.run([f"{second}/{index}"], check=True)
        if error := get_errno_name(CHANGES[name], descriptor):
            error_counts[f"{name}: {error}"] += 1
        os.close(descriptor)
    if error_counts:
        return f"of {ROUND_COUNT} changes after the exit, these failed: {dict(error_counts)}"


run_test(test_change, "tcp")
