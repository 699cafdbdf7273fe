#!/usr/bin/env python3
"""`upgrade --base-checksums` must not checksum a damaged page of a primary whose backup is intact.

One bit of a base file is flipped in the running primary of a pool without checksums.
Expected: after the upgrade, the file is intact, also without that primary.
--control flips no bit.
"""
import mmap
import os
import signal

from harness.files import try_read_file, write_file
from harness.network_cluster import run_test


def test(network, is_control):
    os.mkdir(base := network.directory + "/base")
    content = os.urandom(1 << 20)
    write_file(base + "/file", content)
    primary = network.get_pool_path("a")
    options = "--size", "64M", "--base", base, "--seal", "/", "--no-checksums"
    network.run_local_command("mkfs", primary, *options).check_returncode()
    network.start_arbiter("c")
    for node, peer in ("ab", "ba"):
        network.start_peer_server(node, peer, "c", "--failover-timeout", "30s")
    url = network.get_ring_url(["a", "b"])
    assert network.wait_for_redundancy(url, 90), network.read_log("a")
    with open(primary, "r+b") as file, mmap.mmap(file.fileno(), 0) as memory:
        memory[memory.find(content[1 << 19:][:64])] ^= 0 if is_control else 1
    network.run_command("operator", "upgrade", "--base-checksums", url).check_returncode()
    for description in ("the primary", "the former backup"):
        result = try_read_file(network.mount_pool("host", url) + "/file")
        if result != content:
            return f"the read from {description} gives {result!r:.60}"
        network.unmount_pool("host")
        if description == "the primary":
            network.stop_server("a", signal.SIGKILL)


run_test(test)
