#!/usr/bin/env python3
"""The change of a killed HTTP client must not take effect after a later call of its host succeeds.

While the memory server is paused, curl sends a PUT or a DELETE, and is killed and reaped. Then a
second client PUTs the same name through the same listener, and the server resumes. After that
PUT's 201, the object must have its body. The control kills no client: its first request completes.
"""
import collections
import http.client
import os
import signal
import subprocess
import time

from connectors_harness import Cluster, SetupError, run_test, write_file

ROUND_COUNT = 10


def send_request(host, method, path, body=None):
    connection = http.client.HTTPConnection("127.0.0.1", host.port, timeout=30)
    connection.request(method, path, body)
    return connection


def require_status(connection, expected):
    if (status := connection.getresponse().status) != expected:
        raise SetupError(f"a request has status {status} instead of {expected}")


def put_after_killed_client(binary, is_control):
    with Cluster(binary, is_remote=True) as cluster:
        host = cluster.add_host()
        cluster.run_command("cache", "create", f"{host.path}/cache")
        body_path = f"{cluster.directory}/body"
        write_file(body_path, b"old" * 100_000)
        counts = collections.Counter()
        for method, options in (("PUT", ["-T", body_path]), ("DELETE", ["-X", "DELETE"])):
            for index in range(ROUND_COUNT):
                path = f"/cache/{method}{index}"
                require_status(send_request(host, "PUT", path, b"initial"), 201)
                command = ["curl", "-s", "--noproxy", "*", *options, host.url + path]
                if is_control:
                    subprocess.run(command, check=True, timeout=30)
                cluster.server.send_signal(signal.SIGSTOP)
                os.waitid(os.P_PID, cluster.server.pid, os.WSTOPPED)
                if not is_control:
                    client = subprocess.Popen(command)
                    time.sleep(0.4)
                    client.kill()
                    client.wait()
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
