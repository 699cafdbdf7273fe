#!/usr/bin/env python3
"""The loss of the primary's machine during `fsck --repair` must not lose undamaged files (P6).

One bit of file data is flipped in each copy, in different pages. While the repair waits for the
backup's page, the primary is killed, and it starts again without its file, as after a reboot.
Expected: a third file is readable, at least after `promote --force`.
--control loses the primary after the same damage, without a repair.
"""
import mmap
import os
import signal

from harness.files import try_read_file, write_file
from harness.network_cluster import run_test

# A catch-up compares 16 MiB in each round trip, so it takes at least 3.2 s.
POOL_SIZE = "256M"
BACKUP_DELAY = 0.2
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


def has_content(path, content):
    with open(path, "r+b") as file, mmap.mmap(file.fileno(), 0) as memory:
        return memory.find(content) >= 0


def test(network, is_control):
    url = start_member(network)
    root = network.mount_pool("host", url)
    files = {name: os.urandom(4096) for name in ("a", "b", "undamaged")}
    for name, content in files.items():
        write_file(f"{root}/{name}", content)
    network.unmount_pool("host")
    for node in "ab":
        flip_bit(network.get_pool_path(node), files[node])

    if not is_control:
        network.delay_packets("b", BACKUP_DELAY)
        network.block_pages("b", "a")
        network.start_repair(url).kill()
        assert not has_content(network.get_pool_path("a"), files["a"]), "the repair has ended"
    network.stop_server("a", signal.SIGKILL)
    os.unlink(network.get_pool_path("a"))
    if not is_control:
        network.run_in_router("ip", "rule", "delete", "table", "100")  # Ends the delay.
        network.set_blocked_pairs([])
    network.start_peer_server("a", "b", "c", *SERVER_OPTIONS)

    if not network.wait_for_redundancy(url, 5):
        error = network.run_command("operator", "promote", url, "--force").stderr
        if "no running replica has a complete file" in error:
            return "the pool is lost; `promote --force` gives: " + error.strip()
        assert network.wait_for_redundancy(url, 90), network.read_log("b")
    result = try_read_file(network.mount_pool("host", url) + "/undamaged")
    if result != files["undamaged"]:
        return f"the read of a file that had no damage gives {result!r:.60}"


run_test(test, timeout=280)
