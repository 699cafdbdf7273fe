#!/usr/bin/env python3
"""Host B appends `x` bytes. Host A copies the file with sendfile() beside a stat() loop. Expected:
no zero byte. By default A's descriptor is O_RDWR. With `--variant local` it is O_RDONLY, and a
process on A appends too. With --control it is O_RDONLY, and only B appends.
"""
import os
import time

from posix_harness import run_test, write_file


def append_remotely(path):
    while True:
        descriptor = os.open(path + ".new", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        os.rename(path + ".new", path)
        for _ in range(500):
            os.write(descriptor, b"x" * 100)
            time.sleep(0.0002)
        os.close(descriptor)


def append_locally(path):
    while True:
        descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
        for _ in range(20):
            os.write(descriptor, b"y" * 10)
            time.sleep(0.0005)
        os.close(descriptor)


def poll_status(path):
    while True:
        os.stat(path)
        time.sleep(0.0001)


def test_copies(cluster, is_control):
    first, second = cluster.start_hosts(2)
    path, has_local_appender = f"{first}/log", cluster.arguments.variant == "local"
    write_file(path, b"")
    cluster.start_child(append_remotely, f"{second}/log")
    cluster.start_child(poll_status, path)
    if has_local_appender and not is_control:
        cluster.start_child(append_locally, path)
    output = os.memfd_create("copy")
    deadline, copy_count = time.monotonic() + 25, 0
    while time.monotonic() < deadline:
        source = os.open(path, os.O_RDONLY if is_control or has_local_appender else os.O_RDWR)
        os.lseek(output, 0, os.SEEK_SET)
        while os.sendfile(output, source, None, 1 << 20):
            pass
        os.close(source)
        content, copy_count = os.pread(output, os.lseek(output, 0, os.SEEK_CUR), 0), copy_count + 1
        if 0 in content:
            return (
                f"copy {copy_count} has {content.count(0)} zero bytes from offset"
                f" {content.index(0)}, of {len(content)} bytes"
            )


run_test(test_copies)
