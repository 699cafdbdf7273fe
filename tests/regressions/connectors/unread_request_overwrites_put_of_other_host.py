#!/usr/bin/env python3
"""An unread request of a closed client must be dropped, and that of a half-closed one executed.

While a daemon is paused, a client sends it a PUT or a DELETE, and closes or half-closes its socket.
Then another host stores the same name, and the daemon resumes. The client is in the daemon's
network namespace, or in another one. Some clients pipeline a second PUT, which delays their FIN.
In the control, no client closes.
"""
import contextlib
import ctypes
import http.client
import itertools
import os
import signal
import socket
import subprocess
import time

from connectors_harness import Cluster, SetupError, run_test, write_file

CLONE_NEWNET = 0x40000000
TOKEN = "0123456789abcdef"
HEADERS = {"Authorization": f"Bearer {TOKEN}"}
ADDRESS = "192.0.2.1"
LIBC = ctypes.CDLL(None, use_errno=True)


def enter_namespace(descriptor):
    if LIBC.setns(descriptor, CLONE_NEWNET) != 0:
        raise SetupError(f"setns fails with errno {ctypes.get_errno()}")


def create_namespaces():
    """Returns two new network namespaces with a link between them, and enters the first."""
    namespaces = []
    for _ in range(2):
        if LIBC.unshare(CLONE_NEWNET) != 0:
            raise SetupError(f"unshare fails with errno {ctypes.get_errno()}")
        namespaces.append(os.open("/proc/self/ns/net", os.O_RDONLY))
    for namespace, commands in (
        (
            namespaces[1],
            f"link add client type veth peer server netns /proc/{os.getpid()}/fd/{namespaces[0]}\n"
            "address add 192.0.2.2/24 dev client\nlink set client up\n",
        ),
        (namespaces[0], f"address add {ADDRESS}/24 dev server\nlink set server up\nlink set lo up"),
    ):
        enter_namespace(namespace)
        subprocess.run(["ip", "-batch", "-"], input=commands, text=True, check=True)
    return namespaces


def read_response(connection):
    response = connection.getresponse()
    return response.status, response.read()


def send_request(connection, method, path, body=None):
    connection.request(method, path, body, HEADERS)
    return read_response(connection)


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
    with Cluster(binary) as cluster:
        write_file(f"{cluster.directory}/token", TOKEN)
        other_host = cluster.add_host()
        cluster.run_command("cache", "create", f"{other_host.path}/cache")
        host = cluster.add_host(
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
