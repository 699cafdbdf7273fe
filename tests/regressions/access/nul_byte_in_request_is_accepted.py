#!/usr/bin/env python3
"""A request with a NUL byte in its path or headers is refused and changes nothing.

With --control the requests have %00 in the path, and the byte 1 in the headers.
"""
import os
import socket

from harness.access_cluster import AccessCluster
from harness.files import read_file, write_file
from harness.listener_cluster import run_test


def send_bytes(port, request):
    """Returns the status of the first response, or 0."""
    with socket.create_connection(("127.0.0.1", port), timeout=10) as client:
        client.sendall(request)
        client.shutdown(socket.SHUT_WR)
        return int(client.makefile("rb").readline()[9:12] or 0)


def test(binary, is_control):
    path_byte, header_byte = (b"%00", b"\1") if is_control else (b"\0", b"\0")
    requests = {
        "NUL in the path": (
            b"DELETE /cache/old" + path_byte + b".tmp HTTP/1.1\r\nHost: localhost\r\n\r\n"
        ),
        "NUL in Content-Length": (
            b"PUT /cache/short HTTP/1.1\r\nHost: localhost\r\nContent-Length: 1"
            + header_byte
            + b"0\r\n\r\n0123456789"
        ),
        "NUL as a header line": (
            b"PUT /cache/shifted HTTP/1.1\r\nHost: localhost\r\nContent-Length: 5\r\n"
            + header_byte
            + b"\r\nIf-Match: *\r\n\r\nhello"
        ),
    }
    with AccessCluster(binary) as cluster:
        host = cluster.start_host()
        tree = f"{host.path}/cache"
        cluster.run_command("cache", "create", tree)
        write_file(f"{tree}/old", b"content")
        statuses = {name: send_bytes(host.port, request) for name, request in requests.items()}
        files = {name: read_file(f"{tree}/{name}") for name in os.listdir(tree)}
        if files == {"old": b"content"} and not any(
            200 <= status < 300 for status in statuses.values()
        ):
            return []
        return [f"the statuses are {statuses}, and the tree has {files}"]


run_test(test)
