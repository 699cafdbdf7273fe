#!/usr/bin/env python3
"""A server truncates the only current file of a grown member if zeros have replaced its size word.

One machine of a grown pool stops, hosts write on, and the others stop. Eight bytes of the only
current file of member 0 become zeros. Its server starts, takes the growth for unfinished, and
truncates the file before it has verified the word's page. That destroys every added block of the
member. The documented remedy for a damaged page, the return to one copy, cannot save those files.

With --control, the eight bytes become other garbage than zeros.
"""
import os
import struct

from harness.files import read_file, try_read_file, write_file
from harness.network_cluster import run_test
from harness.verdict import SetupError
from harness.waiting import wait_until

MACHINES = ["a", "b", "c"]
INITIAL_SIZE = "48M"
FIRST_ADDED_OFFSET = 17 << 20


def find_size_word(path):
    """See src/pool/size_word.h."""
    word_count = os.path.getsize(path) // 16
    value = word_count | word_count * 0x9E3779B97F4A7C15 % 2**64 >> 40 << 40
    return read_file(path).index(struct.pack("<Q", value))


def test(network, is_control):
    url = network.start_ring(MACHINES, size=INITIAL_SIZE)
    if network.run_command("operator", "grow", url, "--size", "192M").returncode != 0:
        raise SetupError("`poolfs grow` has failed")
    mount_point = network.mount_pool("writer", url)
    network.run_local_command("cache", "create", f"{mount_point}/cache")
    contents = {f"cache/file{index}": os.urandom(300000) for index in range(310)}
    for index, (name, content) in enumerate(contents.items()):
        if index == 250:
            network.stop_server("a")
        write_file(f"{mount_point}/{name}", content)
    network.unmount_pool("writer")
    for node in "bc":
        network.stop_server(node)

    paths = [network.get_pool_path("b") + ".1", *map(network.get_pool_path, "bc")]
    with open(paths[0], "r+b") as file:
        file.seek(find_size_word(paths[0]))
        file.write(b"damaged!" if is_control else bytes(8))
    old_image = read_file(paths[0])
    for node in MACHINES:
        network.start_ring_server(node, MACHINES, size=INITIAL_SIZE)
    network.wait_for_redundancy(url, 4)
    result = network.run_command("operator", "promote", "--force", url)
    print(result.stdout + result.stderr, end="")
    for node in MACHINES:
        network.stop_server(node)
    image = read_file(paths[0])
    destroyed_count = sum(
        any(old_image[offset:offset + 4096]) and not any(image[offset:offset + 4096])
        for offset in range(FIRST_ADDED_OFFSET, len(old_image), 4096))
    print(f"the start has erased {destroyed_count} blocks of the only current file")

    addresses = [f"{network.get_address('b')}:{25000 + index}" for index in range(len(paths))]
    for path, address in zip(paths, addresses):
        network.run_local_command("fsck", "--accept", "--force", path)
        network.start_process("b", "serve", path, "--listen", address, "--threads", "1")
    url = "tcp://" + ",".join(addresses)
    wait_until(lambda: network.run_command("operator", "status", url).returncode == 0, 10, 0.2)
    mount_point = network.mount_pool("reader", url)
    lost_count = sum(try_read_file(f"{mount_point}/{name}") != content
                     for name, content in contents.items())
    return lost_count and f"{lost_count} of {len(contents)} confirmed files are lost"


run_test(test, timeout=95)
