#!/usr/bin/env python3
"""`fsck --repair` must restore a damaged first page of a running primary from its backup.

While no host is mounted, one bit is flipped in the high-water mark that member 0's primary has of
member 1. Expected: the repair exits with 0, and a mount reads the file. --control flips the bit in
the backup.
"""
import os

from harness.files import read_partitions, write_partitions
from harness.ring_cluster import run_test

HIGH_WATER_MARK_OFFSET = 1024 + 16


def test(ring, is_control):
    content = os.urandom(2 << 20)
    write_partitions(ring.mount_pool(), content)
    ring.mounts[0][0].terminate()
    ring.mounts[0][0].wait(30)
    assert ring.wait_for_redundancy()
    path = ring.get_pool_path(1) + ".1" if is_control else ring.get_pool_path(0)
    with open(path, "r+b", 0) as file:
        offset = HIGH_WATER_MARK_OFFSET + 2
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)
    result = ring.run_command("fsck", "--repair", ring.url)
    try:
        is_readable = read_partitions(ring.mount_pool(), content) == content
    except RuntimeError as error:
        print(error)
        is_readable = False
    if result.returncode != 0 or not is_readable:
        return (
            f"a mount {'reads the file' if is_readable else 'fails'}, and `fsck --repair` exits "
            f"with {result.returncode}: {result.stderr.strip()}"
        )


# The catch-up after a false timeout would repair the damage by itself.
run_test(test, server_options=("--failover-timeout", "30s"))
