#!/usr/bin/env python3
"""A machine that returns with a damaged file must catch up.

One bit of the format version in a stopped server's file is flipped. --control flips no bit.
"""
import os
import signal

from harness.files import read_partitions, write_partitions
from harness.ring_cluster import run_test

FORMAT_VERSION_OFFSET = 8


def test(ring, is_control):
    content = os.urandom(1 << 20)
    write_partitions(ring.mount_pool(), content)
    for mask in (1, 4):
        ring.stop_server(0, signal.SIGTERM)
        with open(ring.get_pool_path(0), "r+b", buffering=0) as file:
            version = os.pread(file.fileno(), 1, FORMAT_VERSION_OFFSET)[0]
            assert version == 2
            if not is_control:
                os.pwrite(file.fileno(), bytes([version ^ mask]), FORMAT_VERSION_OFFSET)
        ring.start_server(0)
        if not ring.wait_for_redundancy(30):
            print(ring.read_log("server0"))
            return f"member 0 did not become redundant with format version {version ^ mask}"
    if read_partitions(ring.mount_pool(), content) != content:
        return "the file has changed"


run_test(test)
