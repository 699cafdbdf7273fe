#!/usr/bin/env python3
"""A program stores into its mapping of a file that has become a cache entry, which is immutable. A
later open and sendfile must give the published content (P2), whether or not the program has called
msync, and whenever its first fault was. So must the mapping after msync has failed, which matters
on the kernels whose sendfile bypasses the page cache. With --control, there is no store.
"""
import itertools
import mmap
import os

from harness.files import write_file
from harness.mount_cluster import run_test
from harness.system_calls import get_errno_name


def read_with_sendfile(path):
    read_end, write_end = os.pipe()
    with open(path, "rb") as file:
        return os.read(read_end, os.sendfile(write_end, file.fileno(), 0, 3))


def test_sendfile(cluster, is_control):
    (host,) = cluster.start_hosts(1)
    cluster.run_command("cache", "create", f"{host}/cache")
    directory = f"{host}/cache/cas/ab"
    os.makedirs(directory)
    failures = []
    for has_early_fault, should_sync in itertools.product((0, 1), repeat=2):
        entry = f"{directory}/{'ab' * 31}{has_early_fault}{should_sync}"
        write_file(f"{directory}/tmp", b"old")
        mapping = mmap.mmap(os.open(f"{directory}/tmp", os.O_RDWR), 3)
        if has_early_fault:
            assert mapping[:] == b"old"
        os.rename(f"{directory}/tmp", entry)
        assert read_with_sendfile(entry) == b"old"
        if not is_control:
            mapping[:] = b"new"
        error = get_errno_name(mapping.flush) if should_sync else None
        content = read_with_sendfile(entry)
        error = error or get_errno_name(mapping.flush)
        if (content, mapping[:]) != (b"old", b"old") or bool(error) == is_control:
            failures.append(f"{has_early_fault=} {should_sync=}: {content=} {mapping[:]=} {error=}")
    return "; ".join(failures)


run_test(test_sendfile)
