#!/usr/bin/env python3
"""A restart of all servers must not lose a file that is damaged in only one copy.

One bit of file data is flipped in a running primary. With no host mounted, the servers are stopped
one after the other, so the damaged replica becomes sole before it stops. All are started again,
and `promote --force` follows: the intact file has every confirmed change.
Expected: the file is readable. --control stops the damaged primary before its backup.
"""
import json
import mmap
import os
import signal

from harness.files import read_partitions, write_partitions
from harness.ring_cluster import run_test
from harness.waiting import wait_until


def test(ring, is_control):
    def count_takeovers(index):
        return ring.read_log(f"server{index}", 1000).count("it has the only copy")

    def list_members():
        output = ring.run_command("status", ring.url, "--json").stdout
        return json.loads(output or "{}").get("members", [])

    def count_running_replicas():
        replicas = (replica for member in list_members() for replica in member["replicas"])
        return sum(replica["role"] != "unreachable" for replica in replicas)

    def restore_service():
        ring.run_command("promote", ring.url, "--force")
        return ring.wait_for_redundancy(2)

    content = os.urandom(2 << 20)
    write_partitions(ring.mount_pool(), content)
    ring.mounts[0][0].terminate()
    ring.mounts[0][0].wait(30)
    assert ring.wait_for_redundancy(40)
    with open(ring.get_pool_path(1), "r+b") as file, mmap.mmap(file.fileno(), 0) as memory:
        markers = (content[start:start + 64] for start in range(0, len(content), 65536))
        marker = next(marker for marker in markers if memory.find(marker) >= 0)
        memory[memory.find(marker)] ^= 1

    first_index, second_index = (1, 2) if is_control else (2, 1)
    takeover_count = count_takeovers(second_index)
    ring.stop_server(first_index, signal.SIGTERM)
    wait_until(lambda: count_takeovers(second_index) > takeover_count, 20)
    ring.stop_server(second_index, signal.SIGTERM)
    ring.stop_server(0, signal.SIGTERM)

    for index in range(len(ring.machines)):
        ring.start_server(index)
    assert wait_until(lambda: count_running_replicas() == 2 * len(ring.machines), 60)
    assert wait_until(restore_service, 60), ring.read_log("server1")
    if (result := read_partitions(ring.mount_pool(), content)) != content:
        return f"the damaged file overwrote the intact copy; the read gives {result!r:.60}"


# The catch-up after a false timeout would repair the damage by itself.
run_test(test, server_options=("--failover-timeout", "5s"))
