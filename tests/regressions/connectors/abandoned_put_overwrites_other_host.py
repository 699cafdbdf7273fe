#!/usr/bin/env python3
"""The PUT of a killed client replaces an object that another host has confirmed later.

A gateway is cut off from the memory server while it has a PUT, whose client then disconnects.
Another gateway stores the same name, and the link returns. The second object must stay. The
gateways have --allow-anonymous, so no token check delays the first PUT. The control sends no first
PUT.
"""
import http.client
import time

from gateway_steps import run_gateway_test
from harness.proxy import PausableProxy
from harness.verdict import SetupError

PATH = "/cache/object"


def test(cluster, is_control):
    proxy = PausableProxy(cluster.server_port)
    gateway = cluster.start_gateway("--allow-anonymous", pool=proxy.url)
    other_gateway = cluster.start_gateway("--allow-anonymous")
    proxy.is_forwarding.clear()
    if not is_control:
        connection = http.client.HTTPConnection("127.0.0.1", gateway.port, timeout=30)
        connection.request("PUT", PATH, b"abandoned")
        time.sleep(0.5)
        connection.close()
    if other_gateway.send_request("PUT", PATH, b"confirmed")[0] != 201:
        raise SetupError("the second PUT has failed")
    proxy.is_forwarding.set()
    # This request waits for the abandoned one.
    status, body = gateway.send_request("GET", PATH)[:2]
    if (status, body) != (200, b"confirmed"):
        return f"a GET gives {status} and {body!r}"
    return None


run_gateway_test(test, is_remote=True)
