"""A client and a server in private network namespaces, with a link that has a given round trip."""

import contextlib
import ctypes
import fcntl
import io
import os
import socket
import statistics
import struct
import time
from collections.abc import Iterator
from dataclasses import dataclass

from .systems import BUILD_DIRECTORY, run_command, start_daemon

CLONE_NEWNET = 0x40000000
TUNSETIFF = 0x400454CA
TUNSETOFFLOAD = 0x400454D0
TUN_FLAGS = 0x0001 | 0x1000 | 0x4000  # IFF_TUN, IFF_NO_PI and IFF_VNET_HDR.
TUN_OFFLOADS = 0x01 | 0x02  # TUN_F_CSUM and TUN_F_TSO4, which a network card has too.
NAMESPACE_PATH = "/proc/thread-self/ns/net"
# RFC 5737 addresses, which exist only in the two namespaces.
CLIENT_ADDRESS = "198.51.100.1"
SERVER_ADDRESS = "198.51.100.2"


@dataclass(frozen=True)
class Network:
    client_namespace: io.FileIO
    server_namespace: io.FileIO
    server_address: str


def call_libc(name: str, *arguments: int) -> None:
    if getattr(ctypes.CDLL(None, use_errno=True), name)(*arguments) != 0:
        raise OSError(ctypes.get_errno(), f"{name}: {os.strerror(ctypes.get_errno())}")


@contextlib.contextmanager
def enter_namespace(namespace: io.FileIO | None) -> Iterator[None]:
    """Applies to this thread, and to the sockets, threads and processes that it creates meanwhile.

    None selects a new namespace.
    """
    with io.FileIO(NAMESPACE_PATH) as original:
        if namespace:
            call_libc("setns", namespace.fileno(), CLONE_NEWNET)
        else:
            call_libc("unshare", CLONE_NEWNET)
        try:
            yield
        finally:
            call_libc("setns", original.fileno(), CLONE_NEWNET)


def create_namespace() -> io.FileIO:
    with enter_namespace(None):
        run_command("ip", "link", "set", "lo", "up")
        return io.FileIO(NAMESPACE_PATH)


def create_tunnel(namespace: io.FileIO, address: str) -> io.FileIO:
    with enter_namespace(namespace):
        device = io.FileIO("/dev/net/tun", "r+")
        os.set_blocking(device.fileno(), False)
        fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", b"tunnel", TUN_FLAGS))
        fcntl.ioctl(device, TUNSETOFFLOAD, TUN_OFFLOADS)
        run_command("ip", "address", "add", f"{address}/24", "dev", "tunnel")
        run_command("ip", "link", "set", "dev", "tunnel", "txqueuelen", "10000", "up")
        return device


@contextlib.contextmanager
def start_network(round_trip_microseconds: int) -> Iterator[Network]:
    with create_namespace() as client, create_namespace() as server:
        with (create_tunnel(client, CLIENT_ADDRESS) as client_device,
              create_tunnel(server, SERVER_ADDRESS) as server_device):
            descriptors = (client_device.fileno(), server_device.fileno())
            with start_daemon(BUILD_DIRECTORY / "poolfs-delay-link", *map(str, descriptors),
                              str(round_trip_microseconds // 2), descriptors=descriptors):
                yield Network(client, server, SERVER_ADDRESS)


def create_listener(network: Network) -> socket.socket:
    with enter_namespace(network.server_namespace):
        return socket.create_server((network.server_address, 0))


def measure_round_trip(network: Network) -> float:
    """Returns the median seconds of a TCP handshake."""
    durations = []
    with create_listener(network) as listener, enter_namespace(network.client_namespace):
        address = listener.getsockname()
        for _ in range(11):
            with socket.socket() as connection:
                start_time = time.perf_counter()
                connection.connect(address)
                durations.append(time.perf_counter() - start_time)
    return statistics.median(durations)
