#!/usr/bin/env python3
"""A catch-up must not replace the intact superblock with that of a damaged, running primary.

One bit of the superblock's geometry is flipped in the running primary of member 0. The backup's
machine is rebooted, and then the primary's. Expected: a new mount reads the file.
--control flips the bit in the backup's file instead.
"""
import mmap
import os
import signal
import time

from harness.files import read_partitions, try_read_file, write_partitions
from harness.ring_cluster import run_test

OFFSET = int(os.environ.get("OFFSET", 40))


def test(ring, is_control):
    content = os.urandom(1 << 20)
    write_partitions(ring.mount_pool(), content)
    paths = [ring.get_pool_path(0), ring.get_pool_path(1) + ".1"]
    with open(paths[is_control], "r+b") as file, mmap.mmap(file.fileno(), 4096) as memory:
        original = memory[OFFSET]
        memory[OFFSET] ^= 1
    for index in (1, 0):
        ring.stop_server(index, signal.SIGTERM)
        time.sleep(0.5)
        ring.start_server(index)
        print(f"redundant after the restart of machine {index}:", ring.wait_for_redundancy(8))
    intact_count = sum(
        try_read_file(path)[OFFSET:OFFSET + 1] == bytes([original]) for path in paths
    )
    try:
        actual = read_partitions(ring.mount_pool(), content)
    except RuntimeError as error:
        actual = error
    if actual != content:
        for arguments in (
            ("promote", ring.url, "--force"),
            ("fsck", "--accept", "--force", paths[1]),
        ):
            result = ring.run_command(*arguments)
            print(arguments[0], result.returncode, result.stdout, result.stderr)
        return f"{intact_count} of 2 superblocks are intact, and a new mount gives: {actual!s:.300}"


run_test(test, server_options=("--failover-timeout", "5s"))
