#!/usr/bin/env python3
"""The remedy for "both servers stopped, and one file is damaged" must work for appended bytes.

All servers are stopped, the file of member 0's backup grows by 2 MiB, the servers are started, and
`promote --force` runs if they wait. Expected: every server runs, and a mount reads the file.
--control shortens the file by 2 MiB instead.
"""
import os
import signal

from harness.files import read_partitions, write_partitions
from harness.ring_cluster import run_test


def test(ring, is_control):
    content = os.urandom(1 << 20)
    write_partitions(ring.mount_pool(), content)
    ring.mounts[0][0].terminate()
    ring.mounts[0][0].wait(20)
    for server in ring.servers.values():
        server.send_signal(signal.SIGSTOP)
        os.waitpid(server.pid, os.WUNTRACED)
    for index in range(3):
        ring.stop_server(index)
    path = ring.get_pool_path(1) + ".1"
    os.truncate(path, os.path.getsize(path) + (-2 << 20 if is_control else 2 << 20))
    for index in range(3):
        ring.start_server(index)
    if not ring.wait_for_redundancy(5):
        result = ring.run_command("promote", ring.url, "--force")
        print("promote:", result.returncode, result.stdout, result.stderr)
        if not ring.wait_for_redundancy(25):
            statuses = [server.poll() for server in ring.servers.values()]
            return f"the pool is not redundant after the remedy; server exit statuses: {statuses}"
    if read_partitions(ring.mount_pool(), content) != content:
        return "the file differs"


run_test(test, server_options=("--failover-timeout", "5s"))
