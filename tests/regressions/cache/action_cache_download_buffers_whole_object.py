#!/usr/bin/env python3
"""A transfer takes up to 4 MiB of buffers, whatever the object's size.

16 clients GET one object of 60 MiB from ac/DIGEST, where ccache's Bazel layout stores its results,
and stall after the response headers. Expected: the daemon's anonymous memory grows by at most
8 MiB for each client. With --control, the directory has another name than ac.
"""
import socket
import time

from harness.files import MIB
from harness.listener_cluster import ListenerCluster, run_test
from cache_steps import make_digest

CLIENT_COUNT = 16


def get_anonymous_size(process):
    with open(f"/proc/{process.pid}/status") as lines:
        return next(int(line.split()[1]) * 1024 for line in lines if line.startswith("RssAnon"))


def test(binary, is_control):
    with ListenerCluster(binary, "256M") as cluster:
        host = cluster.start_host()
        cluster.create_tree(f"{host.path}/cache")
        path = f"/cache/{'objects' if is_control else 'ac'}/{make_digest(0)}"
        assert host.send_request("PUT", path, b"\xcc\xac" * (30 * MIB))[0] == 201
        initial_size = get_anonymous_size(host.process)
        clients = []
        for _ in range(CLIENT_COUNT):
            clients.append(socket.create_connection(("127.0.0.1", host.port), timeout=30))
            clients[-1].sendall(f"GET {path} HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n".encode())
            assert clients[-1].recv(12) == b"HTTP/1.1 200"
        time.sleep(3)
        growth = (get_anonymous_size(host.process) - initial_size) / MIB
        for client in clients:
            client.close()
        print(f"the daemon has grown by {growth:.0f} MiB for {CLIENT_COUNT} stalled clients")
        return (
            []
            if growth <= 8 * CLIENT_COUNT
            else [f"each transfer holds {growth / CLIENT_COUNT:.0f} MiB"]
        )


run_test(test)
