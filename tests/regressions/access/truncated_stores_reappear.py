#!/usr/bin/env python3
"""Stores that precede an open() with O_TRUNC must not reappear in the file. Run it on Linux 6.12.

One thread stores into mappings of two files and unmaps both. It opens the second with O_TRUNC, and
extends it by fallocate() or by a write beyond the old size. The file must have only zeros. With
--control, stat() saves the stores before the truncation.
"""
import os

from harness.access_cluster import AccessCluster
from harness.files import read_file
from harness.listener_cluster import run_test
from harness.system_calls import get_outcome, libc
from mapping_steps import create_filled_mapping

SIZE, OTHER_SIZE, OTHER_FILE_COUNT, ROUND_COUNT = 4096, 4 << 20, 1, 3


def allocate_file(descriptor):
    os.posix_fallocate(descriptor, 0, SIZE)


def write_trailer(descriptor):
    os.pwrite(descriptor, b"\0", SIZE)


def check_truncations(binary, is_control):
    violations = []
    with AccessCluster(binary) as cluster:
        first, second = [f"{cluster.start_host(has_listener=False).path}/file" for _ in range(2)]
        for extend_file in (allocate_file, write_trailer) * ROUND_COUNT:
            other_paths = [f"{first}.{index}" for index in range(OTHER_FILE_COUNT)]
            addresses = [create_filled_mapping(path, OTHER_SIZE, 8192) for path in other_paths]
            address = create_filled_mapping(first, SIZE)
            for other_address in addresses:
                libc.munmap(other_address, OTHER_SIZE)
            libc.munmap(address, SIZE)
            if is_control:
                os.stat(first)
            descriptor = os.open(first, os.O_WRONLY | os.O_TRUNC)
            extend_file(descriptor)
            error = get_outcome(lambda: os.fsync(descriptor))
            os.close(descriptor)
            old_byte_count = read_file(second).count(b"x")
            if old_byte_count or error:
                violations.append(
                    f"{extend_file.__name__}: {old_byte_count} old bytes, fsync error {error}"
                )
            for path in (first, *other_paths):
                os.unlink(path)
    return violations


run_test(check_truncations)
