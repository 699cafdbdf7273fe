#!/usr/bin/env python3
"""The request of a killed HTTP client must not undo a later PUT, even if it was still unread.

Two clients have open connections. While the daemon is paused, one sends a PUT or a DELETE, and
closes its socket. Then the other PUTs the same name, and the daemon resumes. After that PUT's 201,
the object must have its body. In the control, the first request completes before the pause.
"""
import http.client
import os
import signal
import time

from harness.client_cluster import ClientCluster
from harness.listener_cluster import run_test
from harness.verdict import SetupError

ROUND_COUNT = 10


def read_response(connection):
    response = connection.getresponse()
    return response.status, response.read()


def require_created(connection):
    if (status := read_response(connection)[0]) != 201:
        raise SetupError(f"a PUT has status {status} instead of 201")


def put_after_unread_request(binary, is_control):
    with ClientCluster(binary) as cluster:
        host = cluster.start_host()
        cluster.run_command("cache", "create", f"{host.path}/cache")
        connection = http.client.HTTPConnection("127.0.0.1", host.port, timeout=60)
        for index, (method, body) in enumerate([("PUT", b"old"), ("DELETE", None)] * ROUND_COUNT):
            path = f"/cache/{index}"
            killed_client = http.client.HTTPConnection("127.0.0.1", host.port, timeout=60)
            for client in (connection, killed_client):
                client.request("PUT", path, b"initial")
                require_created(client)
            if is_control:
                killed_client.request(method, path, body)
                read_response(killed_client)
            host.process.send_signal(signal.SIGSTOP)
            os.waitid(os.P_PID, host.process.pid, os.WSTOPPED)
            if not is_control:
                killed_client.request(method, path, body)
            killed_client.close()
            connection.request("PUT", path, b"new")
            host.process.send_signal(signal.SIGCONT)
            require_created(connection)
            time.sleep(0.2)
            connection.request("GET", path)
            if (response := read_response(connection)) != (200, b"new"):
                return [f"after a killed {method} and a confirmed PUT, GET gives {response}"]
    return []


run_test(put_after_unread_request)
