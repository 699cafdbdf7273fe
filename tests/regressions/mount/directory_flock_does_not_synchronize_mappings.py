#!/usr/bin/env python3
"""Stores are saved at any unlock on the mount, and pages are current after taking any lock on it.
Two hosts increment a counter in turn under a flock on a directory, one through a mapping and one
with pread and pwrite, so no increment may be lost. With --control, they lock a regular file.
"""
import fcntl
import mmap
import os
import struct

from harness.files import read_file, write_file
from harness.mount_cluster import run_test
from harness.system_calls import get_errno_name

ROUND_COUNT = 20


def test_counter(cluster, is_control):
    first, second = cluster.start_hosts(2)
    write_file(f"{first}/counter", bytes(8))
    if is_control:
        write_file(f"{first}/lock", b"")
    else:
        os.mkdir(f"{first}/lock")
    locks = [os.open(f"{host}/lock", os.O_RDONLY) for host in (first, second)]
    mapping = mmap.mmap(os.open(f"{first}/counter", os.O_RDWR), 8)
    reader, writer = (os.open(f"{second}/counter", flags) for flags in (os.O_RDONLY, os.O_WRONLY))
    unsaved_count = stale_count = 0
    for _ in range(ROUND_COUNT):
        fcntl.flock(locks[0], fcntl.LOCK_EX)
        content = mapping[:8]
        stale_count += content != os.pread(reader, 8, 0)
        mapping[:8] = stored = struct.pack("Q", struct.unpack("Q", content)[0] + 1)
        fcntl.flock(locks[0], fcntl.LOCK_UN)
        fcntl.flock(locks[1], fcntl.LOCK_EX)
        content = os.pread(reader, 8, 0)
        unsaved_count += content != stored
        os.pwrite(writer, struct.pack("Q", struct.unpack("Q", content)[0] + 1), 0)
        fcntl.flock(locks[1], fcntl.LOCK_UN)
    sync_error = get_errno_name(mapping.flush)
    counter = struct.unpack("Q", read_file(f"{second}/counter"))[0]
    if counter != 2 * ROUND_COUNT:
        return (
            f"the counter is {counter}, expected {2 * ROUND_COUNT}; {unsaved_count} stores were"
            f" unsaved after the unlock, {stale_count} loads were stale after the lock; msync"
            f" error: {sync_error}"
        )


run_test(test_counter)
