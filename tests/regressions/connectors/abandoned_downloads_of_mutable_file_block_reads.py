#!/usr/bin/env python3
"""Downloads of a large mutable file must not block other reads after their clients have gone.

70 clients request a sparse file of 64 GiB that was written through a mount, and disconnect after a
second. A GET of a small object must then succeed within 10 s. With --control the large file is an
immutable cache entry.
"""
import os
import socket
import time

from harness.files import write_file
from harness.listener_cluster import ListenerCluster, run_test

CLIENT_COUNT = 70
FILE_SIZE = 64 << 30
READ_TIMEOUT = 10
ENTRY_PATH = "/cache/cas/ab/ab" + "0" * 62


def test_reads(binary, is_control):
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-2:])
    with ListenerCluster(binary, is_remote=True) as cluster:
        host = cluster.start_host()
        cluster.create_tree(f"{host.path}/cache")
        assert host.send_request("PUT", "/cache/small", b"content")[0] == 201
        path = "/cache/disk.img"
        write_file(host.path + path, b"header")
        os.truncate(host.path + path, FILE_SIZE)
        if is_control:
            os.makedirs(os.path.dirname(host.path + ENTRY_PATH))
            os.rename(host.path + path, host.path + ENTRY_PATH)
            path = ENTRY_PATH
        clients = [socket.create_connection(("127.0.0.1", host.port)) for _ in range(CLIENT_COUNT)]
        for client in clients:
            client.sendall(f"GET {path} HTTP/1.1\r\nHost: localhost\r\n\r\n".encode())
        time.sleep(1)
        for client in clients:
            client.close()
        deadline = time.monotonic() + READ_TIMEOUT
        outcome = None
        while time.monotonic() < deadline:
            try:
                outcome = host.send_request("GET", "/cache/small", timeout=READ_TIMEOUT)
            except TimeoutError:
                outcome = "no response"
            if outcome == (200, b"content"):
                return []
            time.sleep(0.2)
        return [f"{READ_TIMEOUT} s after all clients have gone, a GET of 7 bytes gives {outcome}"]


run_test(test_reads)
