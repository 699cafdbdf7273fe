#!/usr/bin/env python3
"""A GET with a Range of a mutable file completes although its name is replaced or removed.

Nobody writes to the file, or changes its mode or owner. --control sends no Range.
"""
import http.client
import os

from harness.files import MIB
from harness.listener_cluster import ListenerCluster, run_test


def test(binary, is_control):
    violations = []
    with ListenerCluster(binary) as cluster:
        host = cluster.start_host()
        tree = cluster.create_tree(f"{host.path}/cache")
        content = os.urandom(40 * MIB)
        for method, body in (("PUT", b"new"), ("DELETE", None)):
            with open(f"{tree}/{method}", "wb") as output:
                output.write(content)
            connection = http.client.HTTPConnection("127.0.0.1", host.port, timeout=30)
            connection.request(
                "GET", f"/cache/{method}", headers={} if is_control else {"Range": "bytes=0-"}
            )
            response = connection.getresponse()
            host.send_request(method, f"/cache/{method}", body)
            try:
                if response.read() != content:
                    violations.append(f"the GET beside a {method} returns other bytes")
            except http.client.IncompleteRead as error:
                violations.append(
                    f"the GET beside a {method} ends after {len(error.partial)} bytes"
                )
    return violations


run_test(test)
