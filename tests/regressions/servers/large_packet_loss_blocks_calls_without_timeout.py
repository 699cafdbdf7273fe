#!/usr/bin/env python3
"""When a host cannot get a request through to its server, the call ends after --reconnect-timeout.

The path from a host to a single server drops packets above 1,400 bytes, as a tunnel with a wrong
MTU does. Expected: with --reconnect-timeout 4s, a write of 64 KiB returns or fails within 40 s.
With --control, the path drops every packet.
"""
import os
import threading
import time

from harness.network_cluster import run_test


def test(network, is_control):
    network.run_local_command(
        "mkfs", network.get_pool_path("server"), "--size", "64M", "--max-hosts", "8"
    )
    network.start_single_server("server")
    time.sleep(0.5)
    path = network.mount_pool(
        "host", "tcp://" + network.get_endpoint("server"), "--reconnect-timeout", "4s"
    )
    descriptor = os.open(path + "/file", os.O_WRONLY | os.O_CREAT)
    os.write(descriptor, b"x")
    network.set_blocked_pairs(
        [("host", "server")], "drop" if is_control else "ip length gt 1400 drop"
    )

    def write_block():
        start_time = time.monotonic()
        try:
            result = os.write(descriptor, os.urandom(64 << 10))
        except OSError as error:
            result = error
        print(f"write: {result} after {time.monotonic() - start_time:.1f} s")

    writer = threading.Thread(target=write_block, daemon=True)
    writer.start()
    writer.join(40)
    is_blocked = writer.is_alive()
    print(network.read_log("host", 6))
    network.set_blocked_pairs([])
    writer.join(15)
    if is_blocked:
        return "the write neither returned nor failed in 40 s, with --reconnect-timeout 4s"


run_test(test)
