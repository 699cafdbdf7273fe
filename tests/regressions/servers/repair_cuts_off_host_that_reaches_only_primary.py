#!/usr/bin/env python3
"""`fsck --repair` must not cause a lasting outage of a host that reaches only the primary.

With `serve --peer`, one of two hosts cannot reach the backup, which only slows its calls. One bit
of file data is flipped in the primary, and the repair follows.
Expected: that host reads a file afterwards. --control flips the bit in the backup.
"""
import contextlib
import mmap
import os
import threading

from harness.files import try_read_file, write_file
from harness.network_cluster import run_test
from harness.waiting import wait_until

POOL_SIZE = "64M"
SERVER_OPTIONS = ("--failover-timeout", "5s")


def start_member(network):
    """Returns the URL of a member with the primary `a`, the backup `b` and the arbiter `c`."""
    result = network.run_local_command("mkfs", network.get_pool_path("a"), "--size", POOL_SIZE)
    result.check_returncode()
    network.start_arbiter("c")
    for node, peer in ("ab", "ba"):
        network.start_peer_server(node, peer, "c", *SERVER_OPTIONS)
    url = network.get_ring_url(["a", "b"])
    assert network.wait_for_redundancy(url, 90), network.read_log("a")
    return url


def flip_bit(path, content):
    with open(path, "r+b") as file, mmap.mmap(file.fileno(), 0) as memory:
        offset = memory.find(content)
        assert offset >= 0, f"{path} lacks the content"
        memory[offset] ^= 1


def write_periodically(path, stop_event):
    while not stop_event.wait(0.05):
        with contextlib.suppress(OSError):
            write_file(path, b"content")


def test(network, is_control):
    url = start_member(network)
    connected_root = network.mount_pool("connected", url)
    partitioned_root = network.mount_pool("partitioned", url, "--reconnect-timeout", "10s")
    content = os.urandom(4096)
    write_file(connected_root + "/file", content)
    network.partition_nodes(["partitioned"], ["b"])
    write_file(partitioned_root + "/earlier", b"content")
    flip_bit(network.get_pool_path("b" if is_control else "a"), content)
    print(network.run_command("operator", "fsck", "--repair", url, timeout=90).stdout)

    # A primary that no host uses would hand its role over.
    stop_event = threading.Event()
    writer = threading.Thread(
        target=write_periodically, args=(connected_root + "/other", stop_event), daemon=True
    )
    writer.start()
    is_readable = wait_until(lambda: try_read_file(partitioned_root + "/file") == content, 20, 0.5)
    stop_event.set()
    writer.join()
    if not is_readable:
        result = try_read_file(partitioned_root + "/file")
        return f"20 s after the repair, the partitioned host's read gives {result!r:.60}"


run_test(test, timeout=280)
