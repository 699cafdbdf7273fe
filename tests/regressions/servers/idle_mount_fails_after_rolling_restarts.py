#!/usr/bin/env python3
"""A connected mount must survive any number of single restarts, each with every member redundant.

The mount transfers no file data while one machine restarts 66 times. It must then read its file.
With --control it reads the file after every tenth restart.
"""
import os
import signal
import time

from harness.files import try_read_file, write_file
from harness.ring_cluster import run_test


def test_restarts(ring, is_control):
    content = os.urandom(2 << 20)
    mount_point = ring.mount_pool()
    write_file(mount_point + "/file", content)
    for restart_index in range(66):
        ring.stop_server(2, signal.SIGTERM)
        time.sleep(0.05)
        ring.start_server(2)
        assert ring.wait_for_redundancy(), ring.read_log("server2")
        time.sleep(0.25)
        assert os.listdir(mount_point) == ["file"]
        if is_control and restart_index % 10 == 0:
            assert try_read_file(mount_point + "/file") == content
    result = try_read_file(mount_point + "/file")
    if result != content:
        time.sleep(2)
        print(
            ring.read_log("mount0", 3),
            "second read:",
            repr(try_read_file(mount_point + "/file"))[:60],
        )
        print("a new mount reads the file:", try_read_file(ring.mount_pool() + "/file") == content)
        return f"read gives {result!r:.60} although no change was lost"


run_test(test_restarts)
