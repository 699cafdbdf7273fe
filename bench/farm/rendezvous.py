"""Lets the machines of a benchmark agree on start times, and collects their results.

Every machine runs its own copy of the plan. The connections carry only data, and never a command.
"""

import contextlib
import json
import socket
import time
from collections.abc import Callable
from typing import Any

HOST_TIMEOUT_SECONDS = 300
CONNECT_TIMEOUT_SECONDS = 60


def wait_until(condition: Callable[[], object], timeout_seconds: float, description: str) -> None:
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"timeout of {timeout_seconds} s while waiting for {description}")
        time.sleep(0.02)


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0, unix_time - time.time()))


class Channel:
    def __init__(self, connection: socket.socket) -> None:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.connection, self.reader = connection, connection.makefile("rb")

    def send_value(self, value: Any) -> None:
        self.connection.settimeout(HOST_TIMEOUT_SECONDS)
        self.connection.sendall(json.dumps(value).encode() + b"\n")

    def receive_value(self, timeout_seconds: float | None) -> Any:
        self.connection.settimeout(timeout_seconds)
        if not (line := self.reader.readline()):
            raise ConnectionError("the other machine has left the plan; see its output")
        return json.loads(line)


class Rendezvous:
    """The first of `hosts` coordinates. A server that does not answer is left out from then on."""

    def __init__(self, address: str, hosts: list[str], servers: list[str], port: int) -> None:
        self.address, self.hosts, self.servers = address, hosts, servers
        self.is_coordinator = address == hosts[0]
        self.channels: dict[str, Channel] = {}
        if self.is_coordinator:
            self.accept_machines(port)
        else:
            wait_until(lambda: self.connect_coordinator(port), CONNECT_TIMEOUT_SECONDS, hosts[0])

    def connect_coordinator(self, port: int) -> bool:
        with contextlib.suppress(OSError):
            channel = Channel(socket.create_connection((self.hosts[0], port), timeout=5))
            channel.send_value(self.address)
            self.channels[self.hosts[0]] = channel
        return bool(self.channels)

    def accept_machines(self, port: int) -> None:
        with socket.create_server(("0.0.0.0", port), backlog=1024) as listener:
            while len(self.channels) + 1 < len(self.hosts) + len(self.servers):
                missing_hosts = set(self.hosts[1:]) - self.channels.keys()
                listener.settimeout(CONNECT_TIMEOUT_SECONDS if missing_hosts else 30)
                try:
                    channel = Channel(listener.accept()[0])
                except TimeoutError:
                    if missing_hosts:
                        raise TimeoutError(f"{sorted(missing_hosts)} did not connect") from None
                    return
                self.channels[channel.receive_value(CONNECT_TIMEOUT_SECONDS)] = channel

    def gather_values(self, value: Any, server_timeout_seconds: float = 90) -> dict[str, Any]:
        """Returns each machine's `value` by address on the coordinator, and nothing elsewhere."""
        if not self.is_coordinator:
            self.channels[self.hosts[0]].send_value(value)
            return {}
        values = {self.address: value}
        for host in self.hosts[1:]:
            try:
                values[host] = self.channels[host].receive_value(HOST_TIMEOUT_SECONDS)
            except OSError as error:
                raise ConnectionError(f"{host}: {error}") from None
        deadline = time.monotonic() + server_timeout_seconds
        for server in sorted(self.channels.keys() & self.servers):
            try:
                timeout_seconds = max(0.5, deadline - time.monotonic())
                values[server] = self.channels[server].receive_value(timeout_seconds)
            except OSError as error:
                print(f"server {server} is left out: {error}", flush=True)
                del self.channels[server]
        return values

    def drop_servers(self) -> None:
        for server in self.servers:
            self.channels.pop(server, None)

    def scatter_values(self, get_value: Callable[[str], Any]) -> Any:
        """The coordinator calls `get_value` for each address. Returns this machine's value."""
        if not self.is_coordinator:
            return self.channels[self.hosts[0]].receive_value(None)
        for address, channel in self.channels.items():
            with contextlib.suppress(OSError):  # The next gather_values() reports it.
                channel.send_value(get_value(address))
        return get_value(self.address)

    def agree_on_time(self, delay_seconds: float = 0) -> float:
        """Returns the Unix time that is `delay_seconds` after the last machine's call."""
        self.gather_values(None)
        start_time = round(time.time() + delay_seconds, 2)
        return float(self.scatter_values(lambda _: start_time))
