#!/usr/bin/env python3
"""A write overlaps an open with O_TRUNC on the same host. After both have returned,
copy_file_range() copies the whole file. With --control, truncate() empties the file.
"""
import os
import random
import time

from harness.files import read_file, write_file
from harness.mount_cluster import run_test


def test(cluster, is_control):
    first, second = cluster.start_hosts(2)
    path = f"{first}/log"
    write_file(path, b"")
    source = os.open(path, os.O_RDONLY)
    target = os.open(f"{first}/copy", os.O_WRONLY | os.O_CREAT)
    (request_output, request_input), (reply_output, reply_input) = os.pipe(), os.pipe()

    def append_records():
        descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
        while os.read(request_output, 1):
            start_time = time.monotonic() + random.random() * 0.0002
            while time.monotonic() < start_time:
                pass
            os.write(descriptor, b"record\n")
            os.write(reply_input, b"x")

    cluster.start_child(append_records)
    deadline = time.monotonic() + 5
    while time.monotonic() < deadline:
        os.write(request_input, b"x")
        if is_control:
            os.truncate(path, 0)
        else:
            os.close(os.open(path, os.O_WRONLY | os.O_TRUNC))
        os.read(reply_output, 1)
        expected_size = len(read_file(f"{second}/log"))
        if (size := os.copy_file_range(source, target, 100, 0, 0)) != expected_size:
            return f"copy_file_range gives {size} of {expected_size} bytes"
    return None


run_test(test)
