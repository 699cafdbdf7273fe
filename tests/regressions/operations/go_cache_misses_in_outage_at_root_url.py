#!/usr/bin/env python3
"""29e2a69: go-cache must keep its local entries in an outage, also with the URL path
/.miss-on-outage/ of a pool whose root is the cache tree. The control's URL has a subdirectory."""
import base64
import hashlib
import json
import signal
import subprocess

from harness.network import find_free_port
from harness.operator_cluster import run_test


def encode_bytes(content):
    return base64.b64encode(content).decode()


def send_request(process, *messages):
    process.stdin.write("".join(json.dumps(message) + "\n" for message in messages).encode())
    process.stdin.flush()
    return json.loads(process.stdout.readline())


def check_behaviour(fixture):
    pool_url, server = fixture.serve_pool(fixture.create_pool("pool"))
    address = f"127.0.0.1:{find_free_port()}"
    root = fixture.mount_pool(pool_url, "--http-listen", address, "--reconnect-timeout", "1s")
    fixture.run_command("cache", "create", root)
    url = f"http://{address}/.miss-on-outage/" + ("go" if fixture.is_control else "")

    def start_go_cache():
        arguments = ("go-cache", url, "--local-directory", fixture.get_path("local"))
        process = fixture.start_poolfs(*arguments, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert process.stdout.readline(), open(process.log_path).read()
        return process

    request = {"ID": 1, "ActionID": encode_bytes(b"a" * 32)}
    output = {"OutputID": encode_bytes(hashlib.sha256(b"body").digest()), "BodySize": 4}
    process = start_go_cache()
    response = send_request(process, {**request, **output, "Command": "put"}, encode_bytes(b"body"))
    assert response.get("DiskPath"), response
    send_request(process, {"ID": 2, "Command": "close"})
    process.communicate(timeout=10)
    server.send_signal(signal.SIGSTOP)
    response = send_request(start_go_cache(), {**request, "Command": "get"})
    server.send_signal(signal.SIGCONT)
    if response.get("Miss"):
        return "the local entry is a miss during the outage"


run_test(check_behaviour)
