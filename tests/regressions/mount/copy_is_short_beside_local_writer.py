#!/usr/bin/env python3
"""cp and shutil.copyfile open the file after another host's append has returned, so a successful
copy must include it (P2), also while this host overwrites the first bytes with pwrite. With
--control, the pwrite goes to another file.
"""
import os
import shutil
import subprocess
import time

from harness.files import write_file
from harness.mount_cluster import run_test


def overwrite_header(path):
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)
    for _ in range(10**8):
        os.pwrite(descriptor, b"x" * 8, 0)


def test_copies(cluster, is_control):
    first, second = cluster.start_hosts(2)
    source, target, size = f"{first}/file", f"{first}/copy", 8192
    write_file(source, b"h" * size)
    for _ in range(2):
        cluster.start_child(overwrite_header, f"{first}/other" if is_control else source)
    time.sleep(0.2)
    appender = os.open(f"{second}/file", os.O_WRONLY | os.O_APPEND)
    short_counts = {"cp": 0, "shutil": 0}
    for tool in list(short_counts) * 30:
        size += os.write(appender, b"r" * 16)
        try:
            if tool == "cp":
                subprocess.run(["cp", source, target], check=True)
            else:
                shutil.copyfile(source, target)
        except (OSError, subprocess.CalledProcessError):
            continue
        short_counts[tool] += os.stat(target).st_size != size
    if any(short_counts.values()):
        return f"successful short copies, of 30 each: {short_counts}"


run_test(test_copies)
