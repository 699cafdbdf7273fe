#!/usr/bin/env python3
"""A remote client pipelines a GET of 200 kB and two PUTs, never closes its socket, and starts to
read after 7 s. Both PUTs must succeed. With --control, it reads at once."""
import http.client
import os
import re
import socket
import time

from harness.client_cluster import ClientCluster
from harness.files import write_with_parents
from harness.listener_cluster import run_test
from harness.verdict import SetupError
from remote_client_steps import ADDRESS, TOKEN, create_namespaces, enter_namespace, send_request


def check_pipeline(binary, is_control):
    local, remote = create_namespaces()
    with ClientCluster(binary) as cluster:
        write_with_parents(f"{cluster.directory}/token", TOKEN)
        host = cluster.start_host(
            "--http-token-file", f"{cluster.directory}/token", "--http-user", "0", address=ADDRESS
        )
        cluster.run_command("cache", "create", f"{host.path}/cache")
        enter_namespace(remote)
        writer = http.client.HTTPConnection(ADDRESS, host.port, timeout=60)
        if send_request(writer, "PUT", "/cache/large", bytes(200000))[0] != 201:
            raise SetupError("the first PUT fails")
        client = socket.create_connection((ADDRESS, host.port), timeout=30)
        enter_namespace(local)
        headers = f"HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {TOKEN}\r\n"
        client.sendall(f"GET /cache/large {headers}\r\n".encode())
        client.sendall(f"PUT /cache/first {headers}Content-Length: 3\r\n\r\nabc".encode())
        client.sendall(
            f"PUT /cache/second {headers}Connection: close\r\n".encode()
            + b"Content-Length: 65536\r\n\r\n"
            + bytes(65536)
        )
        time.sleep(0 if is_control else 7)
        responses = client.makefile("rb").read()
        statuses = [int(code) for code in re.findall(rb"HTTP/1.1 ([2-5]..)", responses)]
        if statuses != [200, 201, 201]:
            return [f"statuses: {statuses}; files: {os.listdir(host.path + '/cache')}"]
    return []


run_test(check_pipeline)
