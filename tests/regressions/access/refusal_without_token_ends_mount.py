#!/usr/bin/env python3
"""A peer that has not proved the token cannot end a mount for good.

While the memory server restarts, a mock without the token listens on its port for 2 s, and answers
each hello with the refusal "pool overwritten". The mount must treat it like any stopped server, and
resume when the real server is back with the same pool. With --control the mock sends the refusal
"wrong token".
"""
import os
import secrets
import socket
import struct
import time

from harness.access_cluster import AccessCluster
from harness.files import read_file, write_file
from harness.listener_cluster import run_test
from harness.network import find_free_port
from harness.system_calls import get_outcome
from harness.users import run_as_user
from harness.verdict import SetupError
from harness.waiting import wait_until

CHALLENGE_TYPE, REFUSAL_TYPE = 1, 4
WRONG_TOKEN_CAUSE, POOL_OVERWRITTEN_CAUSE = 1, 3


def make_frame(frame_type, body):
    return struct.pack("<IB", len(body), frame_type) + body


def read_banner(port):
    """Returns the magic number and the protocol version from the challenge of a real server."""
    with socket.create_connection(("127.0.0.1", port), timeout=20) as connection:
        return connection.makefile("rb").read(21)[5:]


def serve_refusals(port, banner, cause):
    """Serves until 2 s after the first refusal, and returns the number of refusals."""
    refusal_count, deadline = 0, time.monotonic() + 20
    with socket.create_server(("127.0.0.1", port)) as listener:
        listener.settimeout(0.2)
        while time.monotonic() < deadline:
            try:
                with listener.accept()[0] as connection:
                    connection.settimeout(5)
                    connection.sendall(make_frame(CHALLENGE_TYPE, banner + os.urandom(32)))
                    if connection.recv(4096):
                        connection.sendall(make_frame(REFUSAL_TYPE, bytes([cause])))
                        refusal_count += 1
                        deadline = min(deadline, time.monotonic() + 2)
            except OSError:
                pass
    return refusal_count


def test(binary, is_control):
    with AccessCluster(binary) as cluster:
        token_options = ("--token-file", cluster.write_token("token", secrets.token_hex(16)))
        cluster.server_port = find_free_port()
        cluster.pool = f"tcp://127.0.0.1:{cluster.server_port}"
        cluster.start_server(*token_options)
        host = cluster.start_host(*token_options)
        write_file(f"{host.path}/file", b"content")
        banner = read_banner(cluster.server_port)
        cluster.server.terminate()
        cluster.server.wait(20)
        cause = WRONG_TOKEN_CAUSE if is_control else POOL_OVERWRITTEN_CAUSE
        if not run_as_user(65534, lambda: serve_refusals(cluster.server_port, banner, cause)):
            raise SetupError("the mount has not connected to the mock")
        cluster.start_server(*token_options)
        if read_file(f"{cluster.start_host(*token_options).path}/file") != b"content":
            raise SetupError("a new mount cannot read the file")

        def get_content():
            return get_outcome(lambda: read_file(f"{host.path}/file"))

        if wait_until(lambda: get_content() == b"content", 20, 0.5):
            return []
        print("\n".join(host.read_log().splitlines()[2:5]))
        return [
            "20 s after the real server has returned, a read on the old mount gives"
            f" {get_content()}"
        ]


run_test(test)
