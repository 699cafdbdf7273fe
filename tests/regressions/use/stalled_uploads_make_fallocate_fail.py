#!/usr/bin/env python3
"""Incomplete uploads must not make a small fallocate() outside the cache tree fail.

The tree has a budget of 100% of a full pool. Slow clients have sent two thirds of their uploads,
which together are a ninth of the pool. A linker then reserves 6 MiB in a plain directory, which the
pool's usual free space would cover four times. With --control no upload is in progress.
"""
import os
import socket
import time

from harness.files import KIB, MIB
from harness.listener_cluster import ListenerCluster, run_test
from harness.system_calls import get_errno_name

UPLOAD_COUNT, ENTRY_COUNT = 14, 1000


def begin_upload(host, index):
    connection = socket.create_connection(("127.0.0.1", host.port), 30)
    header = f"PUT /cache/new/{index} HTTP/1.1\r\nHost: {host.address}\r\n"
    connection.sendall(f"{header}Content-Length: {3 * MIB}\r\n\r\n".encode() + bytes(2 * MIB + 1))
    time.sleep(0.05)
    return connection


def test_fallocate(binary, is_control):
    with ListenerCluster(binary, "256M") as cluster:
        host = cluster.start_host()
        cluster.create_tree(f"{host.path}/cache", "--max-size", "100%")
        content = os.urandom(256 * KIB)
        for index in range(ENTRY_COUNT):
            host.send_request("PUT", f"/cache/old/{index}", content)
        time.sleep(2)
        uploads = [begin_upload(host, index) for index in range(0 if is_control else UPLOAD_COUNT)]
        time.sleep(3)
        with open(f"{host.path}/output", "wb") as output:
            error = get_errno_name(os.posix_fallocate, output.fileno(), 0, 6 * MIB)
        entry_count = len(os.listdir(f"{host.path}/cache/old"))
        for connection in uploads:
            connection.close()
    return [f"fallocate gives {error} beside {entry_count} evictable entries"] if error else []


run_test(test_fallocate, timeout=95)
