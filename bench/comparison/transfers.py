"""Fetches and publishes objects through a mount, HTTP or plain TCP, with the same loops."""

import contextlib
import http.client
import os
import socket
import statistics
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar
from urllib.parse import urlsplit

from .network import Network, create_listener

READ_SIZE = 8 << 10
WRITE_SIZE = 1 << 20
Item = TypeVar("Item")


def measure_seconds(function: Callable[[], object]) -> float:
    start_time = time.perf_counter()
    function()
    return time.perf_counter() - start_time


def measure_median(function: Callable[[Item], object], items: Iterable[Item]) -> float:
    """Returns the median seconds of `function(item)`."""
    return statistics.median(measure_seconds(lambda: function(item)) for item in items)


def read_content(descriptor: int, buffer: bytearray, read_size: int) -> None:
    view = memoryview(buffer)
    offset = 0
    while offset < len(buffer):
        size = os.readv(descriptor, [view[offset:offset + read_size]])
        if size == 0:
            raise RuntimeError(f"the object ended after {offset} of {len(buffer)} bytes")
        offset += size


def write_content(descriptor: int, content: bytes) -> None:
    view = memoryview(content)
    while view:
        view = view[os.write(descriptor, view[:WRITE_SIZE]):]


def send_request(method: str, url: str, content: bytes = b"") -> socket.socket:
    """Returns the connection at the start of the response's body, with none of it buffered."""
    parts = urlsplit(url)
    with socket.create_connection((parts.hostname, parts.port or 80)) as connection:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        connection.sendall(f"{method} {parts.path} HTTP/1.1\r\nHost: {parts.netloc}\r\n"
                           f"Content-Length: {len(content)}\r\n\r\n".encode())
        write_content(connection.fileno(), content)
        # Both servers send their headers in one segment.
        header_size = connection.recv(READ_SIZE, socket.MSG_PEEK).index(b"\r\n\r\n") + 4
        status = int(connection.recv(header_size).split()[1])
        if status == http.client.NOT_FOUND:
            raise FileNotFoundError(url)
        if status // 100 != 2:
            raise RuntimeError(f"{method} {url}: status {status}")
        return connection.dup()


def fetch_object(url: str, buffer: bytearray, read_size: int) -> None:
    """Reads an object of the size of `buffer`. A file is also read at its end, and touched."""
    if url.startswith("http:"):
        with send_request("GET", url) as connection:
            read_content(connection.fileno(), buffer, read_size)
        return
    descriptor = os.open(urlsplit(url).path, os.O_RDONLY)
    try:
        read_content(descriptor, buffer, read_size)
        if os.read(descriptor, READ_SIZE):
            raise RuntimeError(f"{url} has more than {len(buffer)} bytes")
        os.utime(descriptor)
    finally:
        os.close(descriptor)


def fetch_absent_object(url: str) -> None:
    with contextlib.suppress(FileNotFoundError):
        fetch_object(url, bytearray(), READ_SIZE)
        raise RuntimeError(f"{url} was never published, but found")


def publish_object(url: str, content: bytes) -> None:
    if url.startswith("http:"):
        send_request("PUT", url, content).close()
        return
    path = urlsplit(url).path
    descriptor = os.open(f"{path}.tmp", os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o644)
    try:
        write_content(descriptor, content)
    finally:
        os.close(descriptor)
    os.rename(f"{path}.tmp", path)


def check_content(name: str, buffer: bytearray, expected_content: bytes) -> None:
    if buffer != expected_content:
        raise RuntimeError(f"{name} has wrong content")


def measure_fetch(url: str, expected_content: bytes, read_size: int) -> float:
    buffer = bytearray(len(expected_content))
    seconds = measure_seconds(lambda: fetch_object(url, buffer, read_size))
    check_content(url, buffer, expected_content)
    return seconds


def measure_plain_transfers(network: Network, content: bytes, count: int) -> tuple[float, float]:
    """Returns the median seconds of a download and of an acknowledged upload, on one connection."""
    server_buffer, client_buffer = bytearray(len(content)), bytearray(len(content))

    def serve_transfers() -> None:
        with listener.accept()[0] as peer:
            peer.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            for _ in range(count):
                peer.recv_into(server_buffer, 0, socket.MSG_WAITALL)
                peer.sendall(b"\0")
            while peer.recv(1):
                peer.sendall(server_buffer)

    def upload_content(_: int) -> None:
        write_content(connection.fileno(), content)
        connection.recv(1)

    def download_content(_: int) -> None:
        connection.sendall(b"\0")
        read_content(connection.fileno(), client_buffer, READ_SIZE)

    with (create_listener(network) as listener, ThreadPoolExecutor() as executor,
          socket.create_connection(listener.getsockname()) as connection):
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        executor.submit(serve_transfers)
        upload_seconds = measure_median(upload_content, range(count))
        download_seconds = measure_median(download_content, range(count))
    check_content("the TCP stream", client_buffer, content)
    return download_seconds, upload_seconds
