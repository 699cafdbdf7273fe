#!/usr/bin/env python3
"""Three pipelined empty PUTs with `Expect: 100-continue` must each get a final response.

With --control, they lack that header."""
import contextlib
import re
import socket

from harness.client_cluster import ClientCluster
from harness.listener_cluster import run_test


def check_pipeline(binary, is_control):
    with ClientCluster(binary) as cluster:
        host = cluster.start_host()
        cluster.run_command("cache", "create", f"{host.path}/cache")
        headers = "Host: localhost\r\nContent-Length: 0\r\n"
        headers += "" if is_control else "Expect: 100-continue\r\n"
        requests = "".join(
            f"PUT /cache/{index} HTTP/1.1\r\n{headers}Connection: {option}\r\n\r\n"
            for index, option in enumerate(["keep-alive", "keep-alive", "close"])
        )
        responses = b""
        with socket.create_connection(("127.0.0.1", host.port), timeout=60) as client:
            client.sendall(requests.encode())
            with contextlib.suppress(ConnectionResetError):
                responses = client.makefile("rb").read()
        statuses = [int(code) for code in re.findall(rb"HTTP/1.1 ([2-5]..)", responses)]
        return [] if statuses == [201] * 3 else [f"statuses: {statuses}"]


run_test(check_pipeline)
