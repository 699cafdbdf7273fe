#!/usr/bin/env python3
"""sendfile() of a file that another host appends to returns only bytes of that file.

The file never contains a zero byte. One process copies it with shutil.copyfile(), which uses
sendfile(), and a second one on the same host calls stat(). With --control the copy uses read().
With --local the appender runs on the reader's host.
"""
import shutil
import sys
import time

from harness.files import read_file, write_file
from harness.load_cluster import run_test
from harness.workloads import append_records, poll_status


def test(cluster, is_control):
    cluster.create_pool()
    reader, writer = cluster.start_host(), cluster.start_host()
    path, copy_path = f"{reader}/log", f"{cluster.directory}/copy"
    write_file(path, b"")
    cluster.start_child(append_records, path if "--local" in sys.argv else f"{writer}/log")
    cluster.start_child(poll_status, path)
    deadline, copy_count = time.monotonic() + 20, 0
    while time.monotonic() < deadline:
        write_file(copy_path, read_file(path)) if is_control else shutil.copyfile(path, copy_path)
        content, copy_count = read_file(copy_path), copy_count + 1
        if 0 in content:
            return (
                f"copy {copy_count} has {content.count(0)} zero bytes from offset"
                f" {content.index(0)}, of {len(content)} bytes"
            )
    return None


run_test(test)
