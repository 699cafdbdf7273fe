#!/usr/bin/env python3
"""A GET of a mutable file ends early only if the file is written, or its mode or owner changes. So
the whole body arrives although, during the transfer, the finished writer closes a file that it had
preallocated, a program loads from a mapping of an O_RDWR descriptor, a hard link comes and goes, or
an extended attribute is set. With --control, these calls precede the GET.
"""
import http.client
import mmap
import os
import time

from harness.load_cluster import run_test

FILE_SIZE = 24 << 20


def load_through_mapping(path, _):
    with open(path, "r+b") as file, mmap.mmap(file.fileno(), 4096) as mapping:
        return mapping[0]


ACTIONS = {
    "close": lambda path, writer: writer.close(),
    "load": load_through_mapping,
    "setxattr": lambda path, _: os.setxattr(path, "user.tag", b"1"),
    "link_and_unlink": lambda path, _: os.link(path, f"{path}.link") or os.unlink(f"{path}.link"),
}


def test_download(cluster, is_control):
    cluster.create_pool()
    writer_host, reader_host = cluster.start_host(), cluster.start_host()
    os.mkdir(f"{writer_host}/tree")
    cluster.run_command("cache", "create", f"{writer_host}/tree")
    content, truncated_cases = os.urandom(FILE_SIZE), []
    for name, action in ACTIONS.items():
        path = f"{writer_host}/tree/{name}"
        with open(path, "wb", buffering=0) as writer:
            if name == "close":
                os.posix_fallocate(writer.fileno(), 0, FILE_SIZE)
            assert writer.write(content) == FILE_SIZE
            if is_control:
                action(path, writer)
                time.sleep(0.5)
            connection = http.client.HTTPConnection(
                "127.0.0.1", cluster.http_ports[reader_host], timeout=30
            )
            connection.request("GET", f"/tree/{name}")
            response = connection.getresponse()
            assert response.status == 200
            time.sleep(0.3)
            if not is_control:
                action(path, writer)
                time.sleep(0.2)
            try:
                assert response.read() == content
            except (http.client.IncompleteRead, ConnectionResetError):
                truncated_cases.append(name)
    if truncated_cases:
        return f"the connection closed early, with no write, after: {truncated_cases}"


run_test(test_download)
