#!/usr/bin/env python3
"""`fsck --repair` must restore each page that is intact in one copy, also beside a writer.

In the primary, one bit is flipped in each page of the block checksums, so that the placement of new
blocks does not matter. In the backup, one bit of file data is flipped. While the repair waits for
the backup's pages, a host writes a new file. Expected: all files are readable.
--control writes after the repair.
"""
import concurrent.futures
import contextlib
import mmap
import os
import struct

from harness.files import try_read_file, write_file
from harness.network_cluster import run_test
from harness.waiting import wait_until

BLOCK_SIZE = 4096
FILE_SIZE = 256 << 10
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


def has_sent_file_data(network):
    """True once a large packet of the host has passed the rule that count_file_data() adds."""
    rules = network.run_in_router("nft", "list", "chain", "ip", "faults", "forward")
    return "counter packets 0 " not in rules


def count_file_data(network):
    rule = f"ip saddr {network.get_address('host')} meta length > 1200 counter"
    network.run_in_router("nft", "add", "rule", "ip", "faults", "forward", rule)


def fill_half_of_pool(root):
    """Returns the files that remain. They alternate with free space in the whole data heap."""
    files = {}
    with contextlib.suppress(OSError):
        for index in range(1000):
            content = os.urandom(FILE_SIZE)
            write_file(f"{root}/file{index}", content)
            if index % 2 == 0:
                files[f"file{index}"] = content
    for name in set(os.listdir(root)) - set(files):
        os.unlink(f"{root}/{name}")
    return files


def damage_block_checksums(path, files):
    """In each page of the block checksums, flips a bit in the checksum of one of `files`."""
    with open(path, "r+b") as file, mmap.mmap(file.fileno(), 0) as memory:
        record_count, block_count = struct.unpack_from("<2Q", memory, 168)
        record_heap = (4096 + struct.unpack_from("<Q", memory, 136)[0] + 4095) // 4096 * 4096
        data_heap = (record_heap + record_count * 192 + 4095) // 4096 * 4096
        table = (struct.unpack_from("<Q", memory, 2064)[0] - block_count * 8) // 256 * 256
        prefixes = {content[:16] for content in files.values()}
        offsets_by_page = {}
        for block in range(block_count):
            start, offset = data_heap + block * BLOCK_SIZE, table + block * 8
            if memory[start:start + 16] in prefixes:
                offsets_by_page[offset // BLOCK_SIZE] = offset
        for offset in offsets_by_page.values():
            memory[offset] ^= 1


def test(network, is_control):
    url = start_member(network)
    root = network.mount_pool("host", url)
    files = fill_half_of_pool(root)
    network.unmount_pool("host")  # Completes the reclamation of the removed files.
    root = network.mount_pool("host", url)
    other_content = os.urandom(BLOCK_SIZE)
    write_file(root + "/other", other_content)
    descriptor = os.open(root + "/new", os.O_WRONLY | os.O_CREAT)
    damage_block_checksums(network.get_pool_path("a"), files)
    flip_bit(network.get_pool_path("b"), other_content)

    files["new"] = os.urandom(4 * FILE_SIZE)
    network.block_pages("b", "a")
    repair = network.start_repair(url)
    count_file_data(network)
    if is_control:
        network.set_blocked_pairs([])
        repair.wait()
    with concurrent.futures.ThreadPoolExecutor() as executor:
        write = executor.submit(os.write, descriptor, files["new"])
        # The timeout is for a host that must allocate first, whose reply waits for the backup.
        if not wait_until(lambda: write.done() or has_sent_file_data(network), 10):
            print("the host has sent no file data before the end of the repair")
        network.set_blocked_pairs([])
        assert write.result() == len(files["new"])
    os.close(descriptor)
    repair.wait()
    print(network.read_log("repair", 20) + network.read_log("a"))
    network.unmount_pool("host")
    root = network.mount_pool("host", url)
    for name, expected in (*files.items(), ("other", other_content)):
        if (result := try_read_file(f"{root}/{name}")) != expected:
            return (
                f"each page was intact in one copy, but after `fsck --repair` (exit status "
                f"{repair.returncode}) the read of `{name}` gives {result!r:.60}"
            )


run_test(test, timeout=280)
