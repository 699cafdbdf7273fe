"""A TCP proxy on loopback that holds all traffic of one host on request."""
import socket
import threading


class PausableProxy:
    def __init__(self, server_port):
        self.is_forwarding, self.server_port = threading.Event(), server_port
        self.is_forwarding.set()
        self.pause_marker = None  # The first message that contains these bytes starts the pause.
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
                if self.pause_marker and self.pause_marker in data:
                    self.pause_marker = None
                    self.is_forwarding.clear()
                self.is_forwarding.wait(20)
                target.sendall(data)
            target.shutdown(socket.SHUT_WR)
        except OSError:
            pass
