#!/usr/bin/env python3
"""During `mount --replace` no call fails, and the new daemon takes over the metrics socket. So
every request for /metrics must get its response. The control replaces nothing.
"""
import http.client
import threading
import time

from harness.files import read_file
from harness.network import find_free_port
from harness.operator_cluster import run_test
from harness.waiting import wait_until

REPLACEMENT_COUNT = 60
CLIENT_COUNT = 3


def check_behaviour(fixture):
    pool, port = fixture.create_pool("pool"), find_free_port()
    options = ["--metrics-listen", f"127.0.0.1:{port}", "--fuse-transport", "dev"]
    mount_point = fixture.mount_pool(pool, *options)
    errors, stop_event = [], threading.Event()

    def request_metrics():
        while not stop_event.wait(0.001):
            connection = http.client.HTTPConnection("127.0.0.1", port, timeout=10)
            try:
                connection.request("GET", "/metrics")
                connection.getresponse().read()
            except (OSError, http.client.HTTPException) as error:
                errors.append(repr(error))
            connection.close()

    clients = [threading.Thread(target=request_metrics, daemon=True) for _ in range(CLIENT_COUNT)]
    for client in clients:
        client.start()
    for _ in range(REPLACEMENT_COUNT):
        if not fixture.is_control:
            daemon = fixture.start_poolfs(
                "mount", pool, mount_point, "--foreground", "--replace", *options
            )
            if not wait_until(lambda: b"mounted " in read_file(daemon.log_path), 20):
                raise RuntimeError(f"the replacement failed: {read_file(daemon.log_path)}")
        time.sleep(0.2)
    stop_event.set()
    for client in clients:
        client.join()
    return (
        errors
        and f"{len(errors)} requests failed during {REPLACEMENT_COUNT} replacements: {errors[0]}"
    )


run_test(check_behaviour)
