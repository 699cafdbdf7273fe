#!/usr/bin/env python3
"""After fstat, sendfile returns the bytes that another host has appended, whichever call has given
the kernel the new size. All calls are sequential. With --control, the same host appends.
"""
import itertools
import os

from harness.files import read_file, write_file
from harness.mount_cluster import run_test

SIZE_CHANGES = {
    "append": lambda writer, path: os.pwritev(writer, [b"L" * 10], 0, os.RWF_APPEND),
    "pwrite": lambda writer, path: os.pwrite(writer, b"L", 9000),
    "ftruncate": lambda writer, path: os.ftruncate(writer, 9000),
    "fallocate": lambda writer, path: os.posix_fallocate(writer, 8192, 100),
    "fchmod": lambda writer, path: os.fchmod(writer, 0o600),
    "link": lambda writer, path: os.link(path, f"{path}.link"),
    "access": lambda writer, path: os.access(path, os.R_OK),
    "lseek": lambda writer, path: os.lseek(writer, 0, os.SEEK_END),
}


def read_pages(descriptor):
    with open(os.memfd_create("output"), "rb") as output:
        return os.pread(output.fileno(), os.sendfile(output.fileno(), descriptor, 0, 1 << 16), 0)


def test_pages(cluster, is_control):
    first, second = cluster.start_hosts(2)
    failures = []
    for case in itertools.product(SIZE_CHANGES, (os.O_RDONLY, os.O_RDWR), (0, 1), (0, 1)):
        change, access_mode, is_read_early, should_reopen = case
        name = "-".join(map(str, case))
        path = f"{first}/{name}"
        write_file(path, b"0" * 100)
        reader, writer = os.open(path, access_mode), os.open(path, os.O_WRONLY)
        if is_read_early:
            read_pages(reader)
        with open(path if is_control else f"{second}/{name}", "ab") as appender:
            appender.write(b"R" * 100)
        read_pages(reader)
        SIZE_CHANGES[change](writer, path)
        os.close(writer)
        if should_reopen:
            os.close(reader)
            reader = os.open(path, access_mode)
        os.fstat(reader)
        if read_pages(reader) != read_file(f"{second}/{name}"):
            failures.append(name)
        os.close(reader)
    if failures:
        return f"sendfile differs from the file's content in the cases {failures}"


run_test(test_pages)
