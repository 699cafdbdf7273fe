#!/usr/bin/env python3
"""A remote daemon already serves its mount, but its last request of the startup still waits for
the server. The server stops, and the daemon gets SIGTERM during a lookup of a known directory. That
lookup must not give ENOMEM. With --control, the startup has finished.
"""
import contextlib
import os
import signal
import socket
from concurrent.futures import ThreadPoolExecutor

from harness.library_cluster import run_test
from harness.processes import pause_daemon
from harness.proxy import PausableProxy
from harness.system_calls import get_errno_name
from harness.verdict import SetupError
from harness.waiting import wait_until


class DescriptionDroppingProxy(PausableProxy):
    """Drops each request that stores the host's description."""

    has_seen_description = False

    def forward_bytes(self, source, target):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 20):
                if b"/dev/fuse" in data:
                    self.has_seen_description = True
                else:
                    target.sendall(data)
            target.shutdown(socket.SHUT_WR)


def find_violation(cluster, is_control):
    cluster.make_pool("--size", "128M")
    url = cluster.start_server()
    proxy = DescriptionDroppingProxy(int(url.rpartition(":")[2]))
    mount = cluster.start_host(
        "host", url if is_control else proxy.url, "--reconnect-timeout", "never"
    )
    if not wait_until(lambda: proxy.has_seen_description or "mounted" in mount.read_log(), 30):
        raise SetupError(f"the daemon has stored no description: {mount.read_log()}")
    os.mkdir(f"{mount.path}/output")
    pause_daemon(cluster.server)
    root = os.open(mount.path, os.O_PATH)
    with ThreadPoolExecutor() as executor:
        outcome = executor.submit(get_errno_name, lambda: os.open("output", os.O_PATH, dir_fd=root))
        mount.process.send_signal(signal.SIGTERM)
    return "the lookup gives ENOMEM" if outcome.result() == "ENOMEM" else None


run_test(find_violation, uses_one_cpu=True)
