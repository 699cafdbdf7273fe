#!/usr/bin/env python3
"""Two io_uring writes at the file position succeed (P2). With --control, they pass offsets."""
import os

from harness.mount_cluster import run_test
from asynchronous_steps import IORING_OP_WRITE, Ring


def test_writes(cluster, is_control):
    (host,) = cluster.start_hosts(1)
    ring, descriptor = Ring(), os.open(f"{host}/file", os.O_WRONLY | os.O_CREAT | os.O_DIRECT)
    offsets = (0, 2) if is_control else (2**64 - 1,) * 2
    results = [ring.run_request(IORING_OP_WRITE, descriptor, offset, b"00") for offset in offsets]
    if results != [2, 2]:
        return f"the writes of 2 bytes returned {results}"


run_test(test_writes)
