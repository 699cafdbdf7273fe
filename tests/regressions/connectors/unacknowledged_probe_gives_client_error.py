#!/usr/bin/env python3
"""A PUT of a half-closed remote client that acknowledges nothing must give 503, and store nothing.

The client's socket drops all input until the listener has sent a response. With --control, it
drops none, and the PUT must succeed."""
import ctypes
import os
import re
import signal
import socket
import struct

from harness.client_cluster import ClientCluster
from harness.files import write_with_parents
from harness.listener_cluster import run_test
from harness.verdict import SetupError
from harness.waiting import wait_until
from remote_client_steps import ADDRESS, TOKEN, create_namespaces, enter_namespace

SO_ATTACH_FILTER = 26
SO_DETACH_FILTER = 27
BPF_RET = 6
PROBE = b"HTTP/1.1 100 Continue\r\n\r\n"


def drop_input(client):
    program = ctypes.create_string_buffer(struct.pack("HBBI", BPF_RET, 0, 0, 0))
    client.setsockopt(
        socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HP", 1, ctypes.addressof(program))
    )


def get_server_queue_sizes(client):
    """Returns the unacknowledged and the unread bytes of the peer of `client`."""
    with open("/proc/self/net/tcp") as lines:
        for fields in map(str.split, lines):
            if fields[2].endswith(f":{client.getsockname()[1]:04X}"):
                return [int(size, 16) for size in fields[4].split(":")]
    return [0, 0]


def check_status(binary, is_control):
    local, remote = create_namespaces()
    with ClientCluster(binary) as cluster:
        write_with_parents(f"{cluster.directory}/token", TOKEN)
        host = cluster.start_host(
            "--http-token-file", f"{cluster.directory}/token", "--http-user", "0", address=ADDRESS
        )
        cluster.run_command("cache", "create", f"{host.path}/cache")
        # The stopped daemon reads the request only after the FIN has arrived.
        host.process.send_signal(signal.SIGSTOP)
        os.waitpid(host.process.pid, os.WUNTRACED)
        enter_namespace(remote)
        client = socket.create_connection((ADDRESS, host.port), timeout=60)
        enter_namespace(local)
        request = (
            f"PUT /cache/entry HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {TOKEN}\r\n"
            "Content-Length: 3\r\n\r\nabc"
        )
        client.sendall(request.encode())
        client.shutdown(socket.SHUT_WR)
        if not wait_until(lambda: get_server_queue_sizes(client)[1] > len(request), 30):
            raise SetupError("the request and its FIN do not arrive")
        if not is_control:
            drop_input(client)
        host.process.send_signal(signal.SIGCONT)
        if not is_control:
            if not wait_until(lambda: get_server_queue_sizes(client)[0] > len(PROBE), 60):
                return ["the listener sends no response within 60 s"]
            client.setsockopt(socket.SOL_SOCKET, SO_DETACH_FILTER, 0)
        responses = client.makefile("rb").read()
        statuses = [int(code) for code in re.findall(rb"HTTP/1.1 ([2-5]..)", responses)]
        names = os.listdir(f"{host.path}/cache")
        if (statuses, names) != (([201], ["entry"]) if is_control else ([503], [])):
            return [f"statuses: {statuses}; files: {names}"]
    return []


run_test(check_status)
