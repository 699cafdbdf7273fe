#!/usr/bin/env python3
"""The change of a killed HTTP client must not take effect after a later call of its host succeeds.

While the memory server is paused, a client sends a PUT or a DELETE, and closes its socket. Then a
second client PUTs the same name through the same listener, and the server resumes. After that
PUT's 201, the object must have its body. In the control, the first request completes.
"""
import collections
import http.client
import os
import signal
import time

from harness.client_cluster import ClientCluster
from harness.listener_cluster import run_test
from harness.verdict import SetupError

ROUND_COUNT = 10
OLD_BODY = b"old" * 10_000


def send_request(host, method, path, body=None):
    connection = http.client.HTTPConnection("127.0.0.1", host.port, timeout=30)
    connection.request(method, path, body)
    return connection


def require_status(connection, expected):
    if (status := connection.getresponse().status) != expected:
        raise SetupError(f"a request has status {status} instead of {expected}")


def send_headers(host, method, path):
    """Waits for "100 Continue", since only a request that the listener has read is ordered."""
    connection = http.client.HTTPConnection("127.0.0.1", host.port, timeout=30)
    headers = {"Expect": "100-continue", "Content-Length": len(OLD_BODY)}
    connection.request(method, path, headers=headers)
    if not (response := connection.sock.recv(4096)).startswith(b"HTTP/1.1 100"):
        raise SetupError(f"the response to the headers is {response}")
    return connection


def put_after_killed_client(binary, is_control):
    with ClientCluster(binary, is_remote=True) as cluster:
        host = cluster.start_host()
        cluster.run_command("cache", "create", f"{host.path}/cache")
        counts = collections.Counter()
        for method in ("PUT", "DELETE"):
            for index in range(ROUND_COUNT):
                path = f"/cache/{method}{index}"
                require_status(send_request(host, "PUT", path, b"initial"), 201)
                client = send_headers(host, method, path)
                if is_control:
                    client.send(OLD_BODY)
                    client.getresponse()
                cluster.server.send_signal(signal.SIGSTOP)
                os.waitid(os.P_PID, cluster.server.pid, os.WSTOPPED)
                if not is_control:
                    client.send(OLD_BODY)
                    time.sleep(0.4)
                    client.close()
                connection = send_request(host, "PUT", path, b"new")
                time.sleep(0.4)
                cluster.server.send_signal(signal.SIGCONT)
                require_status(connection, 201)
                time.sleep(0.2)
                response = send_request(host, "GET", path).getresponse()
                content = response.read()[:3]
                if content != b"new":
                    counts[method, content if response.status == 200 else response.status] += 1
        return [
            f"after a killed {method}, GET gives {result} for {count} of {ROUND_COUNT} confirmed"
            " PUTs"
            for (method, result), count in counts.items()
        ]


run_test(put_after_killed_client)
