#!/usr/bin/env python3
"""An io_uring append of 3 MiB starts at a size that another host has outdated, and the commit of
its first part takes 8 s. No part may overwrite the other host's data. With --control, no commit is
slow.
"""
import contextlib
import os
import socket
import threading

from harness.files import read_file, write_file
from harness.mount_cluster import run_test
from harness.proxy import PausableProxy
from asynchronous_steps import IORING_OP_WRITE, Ring

PART_SIZE = 1 << 20
DELAY_SECONDS = 8


class FirstPartProxy(PausableProxy):
    """Holds only the connections that carry the first part."""

    def forward_bytes(self, source, target):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 20):
                if b"a" * 64 in data:
                    self.is_forwarding.wait()
                target.sendall(data)
            target.shutdown(socket.SHUT_WR)


def test_append(cluster, is_control):
    (second,) = cluster.start_hosts(1)
    proxy = FirstPartProxy(int(cluster.url.rpartition(":")[2]))
    cluster.url = proxy.url
    first = cluster.add_host(["--reconnect-timeout", "never"])
    # The kernel splits the buffer at page boundaries.
    data = b"a" * (PART_SIZE - 8192) + b"b" * PART_SIZE + b"c" * PART_SIZE
    other_data = b"x" * 4 * PART_SIZE
    write_file(f"{first}/file", b"0")
    descriptor = os.open(f"{first}/file", os.O_WRONLY | os.O_DIRECT | os.O_APPEND)
    os.write(os.open(f"{second}/file", os.O_WRONLY | os.O_APPEND), other_data)
    if not is_control:
        proxy.is_forwarding.clear()
        threading.Timer(DELAY_SECONDS, proxy.is_forwarding.set).start()
    result = Ring().run_with_retry(IORING_OP_WRITE, descriptor, 0, data)
    content = read_file(f"{second}/file")
    if content != b"0" + other_data + data:
        lost_size = len(other_data) - content.count(b"x")
        return f"the append returned {result}, overwrote {lost_size} bytes, and left {len(content)}"


run_test(test_append, backend="tcp")
