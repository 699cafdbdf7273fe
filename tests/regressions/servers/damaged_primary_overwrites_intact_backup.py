#!/usr/bin/env python3
"""If both servers of a member stop and one file is damaged, the intact and latest file must
survive.

The documented remedy is to start both servers, and to run `promote --force` if they wait. Every
confirmed file must then be readable. --control damages the backup's file instead of the primary's.
"""
import mmap
import os
import signal
import time

from harness.files import read_partitions, try_read_file, write_partitions
from harness.ring_cluster import run_test


def test_damage(ring, is_control):
    content = os.urandom(2 << 20)
    write_partitions(ring.mount_pool(), content)
    ring.mounts[0][0].terminate()
    ring.mounts[0][0].wait(10)
    time.sleep(1)
    assert ring.wait_for_redundancy()
    for server in ring.servers.values():
        server.send_signal(signal.SIGSTOP)
    for index in range(3):
        ring.stop_server(index)
    paths = [ring.get_pool_path(1), ring.get_pool_path(2) + ".1"]
    damaged_path, intact_path = paths[::-1] if is_control else paths
    with open(damaged_path, "r+b") as file, mmap.mmap(file.fileno(), 0) as memory:
        markers = (content[start:start + 64] for start in range(0, len(content), 65536))
        marker = next(marker for marker in markers if memory.find(marker) >= 0)
        offset = memory.find(marker)
        memory[offset:offset + 512] = bytes(512)
    assert marker in try_read_file(intact_path)
    if not ring.start_servers():
        print(ring.run_command("promote", ring.url, "--force"))
        ring.wait_for_redundancy()
    result = read_partitions(ring.mount_pool(), content)
    if result != content and marker not in try_read_file(intact_path):
        print(ring.read_log("server2"))
        return f"the damaged file overwrote the intact copy; read gives {result!r:.60}"


run_test(test_damage)
