#!/usr/bin/env python3
"""An unread request of a closed client must be dropped, and that of a half-closed one executed.

While a daemon is paused, a client sends it a PUT or a DELETE, and closes or half-closes its socket.
Then another host stores the same name, and the daemon resumes. The client is in the daemon's
network namespace, or in another one. Some clients pipeline a second PUT, which delays their FIN.
In the control, no client closes.
"""
import contextlib
import http.client
import itertools
import os
import signal
import socket
import time

from harness.client_cluster import ClientCluster
from harness.files import write_with_parents
from harness.listener_cluster import run_test
from harness.verdict import SetupError
from remote_client_steps import (
    ADDRESS,
    HEADERS,
    TOKEN,
    create_namespaces,
    enter_namespace,
    read_response,
    send_request,
)


def send_partial_put(connection):
    """Fills the socket's buffers."""
    connection.sendall(
        f"PUT /cache/large HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {TOKEN}\r\n"
        f"Content-Length: {64 << 20}\r\n\r\n".encode()
    )
    connection.setblocking(False)
    with contextlib.suppress(BlockingIOError):
        while True:
            connection.send(bytes(65536))
    connection.settimeout(60)


def put_through_other_host(binary, is_control):
    local, remote = create_namespaces()
    violations = []
    with ClientCluster(binary) as cluster:
        write_with_parents(f"{cluster.directory}/token", TOKEN)
        other_host = cluster.start_host()
        cluster.run_command("cache", "create", f"{other_host.path}/cache")
        host = cluster.start_host(
            "--http-token-file", f"{cluster.directory}/token", "--http-user", "0", address=ADDRESS
        )
        other_client = http.client.HTTPConnection("127.0.0.1", other_host.port, timeout=60)
        cases = itertools.product(
            (local, remote), ("PUT", "DELETE"), (not is_control, False), (False, True)
        )
        for index, (namespace, method, is_closed, is_pipelined) in enumerate(cases):
            path = f"/cache/{index}"
            enter_namespace(namespace)
            client = http.client.HTTPConnection(ADDRESS, host.port, timeout=60)
            statuses = [send_request(client, "PUT", path, b"initial")[0]]
            enter_namespace(local)
            host.process.send_signal(signal.SIGSTOP)
            os.waitid(os.P_PID, host.process.pid, os.WSTOPPED)
            client.request(method, path, b"old" if method == "PUT" else None, HEADERS)
            if is_pipelined:
                send_partial_put(client.sock)
            if is_closed:
                client.close()
            else:
                client.sock.shutdown(socket.SHUT_WR)
            statuses.append(send_request(other_client, "PUT", path, b"new")[0])
            host.process.send_signal(signal.SIGCONT)
            if statuses != [201, 201]:
                raise SetupError(f"the PUTs have the statuses {statuses}")
            if is_closed:
                time.sleep(0.5)
                actual, expected = send_request(other_client, "GET", path), (200, b"new")
            else:
                actual = read_response(client)[0], send_request(other_client, "GET", path)[1]
                expected = (201, b"old") if method == "PUT" else (204, actual[1])
            if actual != expected:
                case = f"{method}, is_remote={namespace == remote}, {is_closed=}, {is_pipelined=}"
                violations.append(f"{case}: {actual} instead of {expected}")
    return violations


run_test(put_through_other_host)
