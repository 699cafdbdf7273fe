"""TCP proxies on loopback that hold or delay all traffic of one host."""
import socket
import threading
import time


class Proxy:
    """A subclass defines hold_message(data), which returns when `data` may be forwarded."""

    def __init__(self, server_port):
        self.server_port = server_port
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.url = f"tcp://127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            sockets = (
                self.listener.accept()[0],
                socket.create_connection(("127.0.0.1", self.server_port)),
            )
            for pair in (sockets, sockets[::-1]):
                pair[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.forward_bytes, args=pair, daemon=True).start()

    def forward_bytes(self, source, target):
        try:
            while data := source.recv(1 << 20):
                self.hold_message(data)
                target.sendall(data)
            target.shutdown(socket.SHUT_WR)
        except OSError:
            pass


class PausableProxy(Proxy):
    def __init__(self, server_port):
        self.is_forwarding = threading.Event()
        self.is_forwarding.set()
        self.pause_marker = None  # The first message that contains these bytes starts the pause.
        super().__init__(server_port)

    def hold_message(self, data):
        if self.pause_marker and self.pause_marker in data:
            self.pause_marker = None
            self.is_forwarding.clear()
        self.is_forwarding.wait(20)


class DelayProxy(Proxy):
    delay_seconds = 0

    def hold_message(self, _):
        time.sleep(self.delay_seconds)
