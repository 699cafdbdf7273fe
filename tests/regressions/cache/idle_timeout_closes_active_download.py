#!/usr/bin/env python3
"""A client receives at most 100 kB a second for twice --http-idle-timeout. That frees too little of
the gateway's send buffer to wake it, but the connection has traffic, and must stay open."""
import http.client
import socket
import time

from harness.files import KIB, MIB
from harness.listener_cluster import ListenerCluster, run_test
from harness.verdict import SetupError
from cache_steps import start_gateway

IDLE_TIMEOUT = 5


def run_scenario(binary, _):
    with ListenerCluster(binary, "128M") as cluster:
        cluster.run_command("cache", "create", "--pool", cluster.pool, "/cache")
        gateway = start_gateway(cluster, "--http-idle-timeout", f"{IDLE_TIMEOUT}s")
        if gateway.send_request("PUT", "/cache/object", bytes(20 * MIB))[0] != 201:
            raise SetupError("the PUT fails")
        connection = http.client.HTTPConnection("127.0.0.1", gateway.port)
        connection.sock = socket.socket()
        connection.sock.settimeout(60)
        # With a fixed receive buffer, the client's window opens about once a second.
        connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 * KIB)
        connection.sock.connect(("127.0.0.1", gateway.port))
        connection.request("GET", "/cache/object")
        response = connection.getresponse()
        deadline = time.monotonic() + 2 * IDLE_TIMEOUT
        while time.monotonic() < deadline:
            response.read(20000)
            time.sleep(0.2)
        try:
            response.read()
        except (http.client.IncompleteRead, ConnectionError) as error:
            return [f"the download ends early: {error!r}"]
        return []


run_test(run_scenario)
