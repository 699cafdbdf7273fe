"""Allocates ports and sends HTTP requests, on the loopback interface."""
import http.client
import random
import socket


PORT_RESERVATIONS = []


def find_free_port():
    with socket.socket() as listener:
        listener.bind(("127.0.0.1", 0))
        return listener.getsockname()[1]


def find_port_pair():
    """Keeps a third port bound, so that concurrent runs select different pairs."""
    for _ in range(200):
        port = random.randrange(21000, 21996, 3)
        try:
            for candidate in (port, port + 1):
                with socket.socket() as probe:
                    probe.bind(("127.0.0.1", candidate))
            PORT_RESERVATIONS.append(socket.socket())
            PORT_RESERVATIONS[-1].bind(("127.0.0.1", port + 2))
            return port
        except OSError:
            continue
    raise RuntimeError("no free port pair")


def is_listening(port):
    with socket.socket() as client:
        return client.connect_ex(("127.0.0.1", port)) == 0


def send_request(port, method, path, body=None, headers=None, timeout=30):
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout)
    try:
        connection.request(method, path, body, headers or {})
        response = connection.getresponse()
        return response.status, response.read()
    finally:
        connection.close()
