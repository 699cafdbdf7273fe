#!/usr/bin/env python3
"""lseek(SEEK_END) returns a size that the file has had during the call, while another host empties
the file and extends it to a new size in turn. With --control the file only grows.
"""
import itertools
import mmap
import os
import random
import time

from harness.files import write_file
from harness.mount_cluster import run_test


def test(cluster, is_control):
    first, second = cluster.start_hosts(2)
    write_file(f"{first}/file", b"")
    confirmed_version = memoryview(mmap.mmap(-1, 8)).cast("q")

    def get_size(version):
        return version if is_control or version % 2 == 0 else 0

    def change_size():
        descriptor = os.open(f"{first}/file", os.O_WRONLY)
        for version in itertools.count(1):
            if size := get_size(version):
                os.pwrite(descriptor, b"x", size - 1)
            else:
                os.ftruncate(descriptor, 0)
            confirmed_version[0] = version
            time.sleep(random.random() * 0.0005)

    def poll_status():
        while True:
            os.stat(f"{second}/file")

    cluster.start_child(change_size)
    if cluster.arguments.variant == "stat":
        for _ in range(3):
            cluster.start_child(poll_status)
    descriptor = os.open(f"{second}/file", os.O_RDONLY)
    deadline = time.monotonic() + 10
    while time.monotonic() < deadline:
        first_version = confirmed_version[0]
        size = os.lseek(descriptor, 0, os.SEEK_END)
        sizes = list(map(get_size, range(first_version, confirmed_version[0] + 2)))
        if size not in sizes:
            return f"lseek gives {size}, but the sizes during the call were among {sizes}"
        time.sleep(random.random() * 0.0005)
    return None


run_test(test)
