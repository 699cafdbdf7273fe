#!/usr/bin/env python3
"""A restart of all servers must not lose a file that is damaged in only one copy.

One bit of `old` is flipped in the running primary. The backup is stopped, a host writes `new`, and
the primary is stopped. Both are started, and `promote --force` follows.
Expected: both files are readable, since the backup has the page of `old`, which has not changed.
--control omits the write.
"""
import mmap
import os

from harness.files import try_read_file, write_file
from harness.network_cluster import run_test
from harness.waiting import wait_until

POOL_SIZE = "64M"
# The catch-up after a false timeout would repair the damage by itself.
SERVER_OPTIONS = ("--failover-timeout", "30s")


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


def test(network, is_control):
    def count_log_lines(node, text):
        return network.read_log(node, 1000).count(text)

    def restore_service():
        network.run_command("operator", "promote", url, "--force")
        return network.wait_for_redundancy(url, 2)

    url = start_member(network)
    files = {"old": os.urandom(4096)}
    write_file(network.mount_pool("host", url) + "/old", files["old"])
    network.unmount_pool("host")
    flip_bit(network.get_pool_path("a"), files["old"])

    takeover_count = count_log_lines("a", "it has the only copy")
    network.stop_server("b")
    assert wait_until(lambda: count_log_lines("a", "it has the only copy") > takeover_count, 90)
    if not is_control:
        files["new"] = os.urandom(4096)
        write_file(network.mount_pool("host", url) + "/new", files["new"])
        network.unmount_pool("host")
    network.stop_server("a")

    start_counts = {node: count_log_lines(node, "listening") for node in "ab"}
    for node, peer in ("ab", "ba"):
        network.start_peer_server(node, peer, "c", *SERVER_OPTIONS)
    for node, count in start_counts.items():
        assert wait_until(lambda: count_log_lines(node, "listening") > count, 60)
    assert wait_until(restore_service, 90), network.read_log("a")
    root = network.mount_pool("host", url)
    for name, expected in files.items():
        if (result := try_read_file(f"{root}/{name}")) != expected:
            return f"after `promote --force`, the read of `{name}` gives {result!r:.60}"


run_test(test, timeout=280)
