#!/usr/bin/env python3
"""A connected mount must survive any number of single restarts, each with every member redundant.

The mount transfers no file data while one machine restarts 66 times. It must then read its file.
With --control it reads the file after every tenth restart.
"""
import os
import signal
import time

from harness.files import read_partitions, write_partitions
from harness.ring_cluster import run_test


def test_restarts(ring, is_control):
    content = os.urandom(2 << 20)
    mount_point = ring.mount_pool()
    write_partitions(mount_point, content)
    for restart_index in range(66):
        ring.stop_server(2, signal.SIGTERM)
        time.sleep(0.05)
        ring.start_server(2)
        assert ring.wait_for_redundancy(), ring.read_log("server2")
        time.sleep(0.25)
        assert sorted(os.listdir(mount_point)) == ["00", "01", "02"]
        if is_control and restart_index % 10 == 0:
            assert read_partitions(mount_point, content) == content
    result = read_partitions(mount_point, content)
    if result != content:
        time.sleep(2)
        print(
            ring.read_log("mount0", 3),
            "second read:",
            repr(read_partitions(mount_point, content))[:60],
        )
        print("a new mount succeeds:", read_partitions(ring.mount_pool(), content) == content)
        return f"read gives {result!r:.60} although no change was lost"


run_test(test_restarts)
