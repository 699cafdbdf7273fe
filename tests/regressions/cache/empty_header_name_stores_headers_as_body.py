#!/usr/bin/env python3
"""A PUT with a malformed header gets 400, and never stores other bytes than its body.

The request has a header line with an empty name, here the HTTP/2 pseudo-header ":authority: x",
before an ordinary header. Expected: a refusal that leaves the old object, or the exact body.
With --control, the line is "authority: x".
"""
import socket

from harness.listener_cluster import ListenerCluster, run_test

BODY = b"the new content of the object file, 48 bytes...."


def test(binary, is_control):
    with ListenerCluster(binary) as cluster:
        host = cluster.start_host()
        cluster.create_tree(f"{host.path}/cache")
        host.send_request("PUT", "/cache/object", b"old")
        with socket.create_connection(("127.0.0.1", host.port), timeout=10) as client:
            client.sendall(
                b"PUT /cache/object HTTP/1.1\r\nHost: localhost\r\n"
                b"Content-Length: %d\r\n%sauthority: x\r\nUser-Agent: tool\r\n\r\n%s"
                % (len(BODY), b"" if is_control else b":", BODY)
            )
            response = client.makefile("rb").readline().split()
        status = int(response[1]) if response else None
        _, content = host.send_request("GET", "/cache/object")
        print(f"PUT: {status}; GET: {content}")
        if content == (BODY if status == 201 else b"old"):
            return []
        return [f"PUT got {status}, and GET gives {content}"]


run_test(test)
