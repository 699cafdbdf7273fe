#!/usr/bin/env python3
"""A machine that returns with a damaged file must catch up, and its file must never outrank a later
one.

One bit of the term in a stopped server's replica record is flipped. --control flips no bit.
"""
import os
import signal
import time

from harness.ring_cluster import run_test


def test_term(ring, is_control):
    mount_point = ring.mount_pool()
    os.mkdir(mount_point + "/before")
    time.sleep(1)
    ring.stop_server(0, signal.SIGTERM)
    os.mkdir(mount_point + "/after")
    ring.mounts[0][0].terminate()
    ring.mounts[0][0].wait(10)
    if not is_control:
        with open(ring.get_pool_path(0), "r+b", buffering=0) as file:
            os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, 2085)[0] ^ 1]), 2085)
    ring.start_server(0)
    if ring.wait_for_redundancy(10):
        return None
    print(ring.run_command("status", ring.url).stdout[-800:], ring.read_log("server0"))
    if ring.servers[0].poll() is not None:
        return None  # A refusal.
    for server in ring.servers.values():
        server.send_signal(signal.SIGSTOP)
    for index in range(3):
        ring.stop_server(index)
    for index in range(3):
        ring.start_server(index)
    time.sleep(2)
    print(ring.run_command("promote", ring.url))
    try:
        ring.wait_for_redundancy(5)
        print("names after a restart and promote without --force:", os.listdir(ring.mount_pool()))
    except (RuntimeError, OSError) as error:
        print(error)
    return "member 0 did not become redundant, and the server did not exit with a cause"


run_test(test_term)
