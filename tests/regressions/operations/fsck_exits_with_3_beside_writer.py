#!/usr/bin/env python3
"""`fsck` exits with 3 if a mount writes during each of its passes, and with 0 once that is idle. A
proxy writes before it forwards each request of fsck. In the control, it writes nothing.
"""
import socket
import threading

from harness.files import write_file
from harness.operator_cluster import run_test
from harness.waiting import wait_until


def forward_bytes(source, target, before_send):
    try:
        while data := source.recv(1 << 20):
            before_send()
            target.sendall(data)
        target.shutdown(socket.SHUT_WR)
    except OSError:
        pass  # fsck has exited.


def run_proxy(listener, server_port, before_request):
    while True:
        client, _ = listener.accept()
        server = socket.create_connection(("127.0.0.1", server_port))
        for arguments in ((client, server, before_request), (server, client, lambda: None)):
            arguments[1].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=forward_bytes, args=arguments, daemon=True).start()


def check_behaviour(fixture):
    url, _ = fixture.serve_pool(fixture.create_pool("pool"))
    path = fixture.mount_pool(url) + "/file"
    listener = socket.create_server(("127.0.0.1", 0))

    def write_content():
        if not fixture.is_control:
            write_file(path, b"content")

    arguments = (listener, int(url.rsplit(":", 1)[1]), write_content)
    threading.Thread(target=run_proxy, args=arguments, daemon=True).start()
    result = fixture.run_command(
        "fsck", f"tcp://127.0.0.1:{listener.getsockname()[1]}", check=False
    )
    if result.returncode != (0 if fixture.is_control else 3):
        return f"exit status {result.returncode}: {result.stdout} {result.stderr}"
    if not wait_until(lambda: fixture.run_command("fsck", url, check=False).returncode == 0, 60):
        return "fsck does not exit with 0 for the idle pool"


run_test(check_behaviour)
