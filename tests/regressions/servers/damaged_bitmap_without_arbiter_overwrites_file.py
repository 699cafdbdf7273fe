#!/usr/bin/env python3
"""A primary whose partner cannot take over must not allocate from a damaged bitmap page (P4, P5).

A file fills the pool, and the arbiter is stopped. In the running primary, each word of the data
bitmap then loses the bit of one block of that file. A host writes a second file, and the arbiter
starts again. Expected: the first file is intact, at least after `fsck --repair`.
--control leaves the arbiter running.
"""
import collections
import contextlib
import mmap
import os
import struct

from harness.files import try_read_file
from harness.network_cluster import run_test
from harness.waiting import wait_until

BLOCK_SIZE = 4096
WORD_SIZE = 16
BLOCKS_PER_WORD = 32
BITMAP_ALIGNMENT = 256
POOL_SIZE = "64M"
# The catch-up after a false timeout would repair the damage by itself.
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


def append_until_full(path):
    content = bytearray()
    with open(path, "ab", buffering=0) as file:
        for write_size in (1 << 20, BLOCK_SIZE):
            try:
                for _ in range(4096):
                    data = os.urandom(write_size)
                    content += data[: file.write(data)]
            except OSError:
                pass
    return bytes(content)


def compute_block_masks(memory, content):
    """Returns, for each word of the data bitmap, the bits of the blocks that hold `content`."""
    record_count, block_count = struct.unpack_from("<2Q", memory, 168)
    record_heap = (4096 + struct.unpack_from("<Q", memory, 136)[0] + 4095) // 4096 * 4096
    data_heap = (record_heap + record_count * 192 + 4095) // 4096 * 4096
    masks = [0] * (block_count // BLOCKS_PER_WORD)
    blocks_by_prefix = collections.defaultdict(list)
    for block in range(len(masks) * BLOCKS_PER_WORD):
        offset = data_heap + block * BLOCK_SIZE
        blocks_by_prefix[memory[offset:offset + 16]].append(block)
    for start in range(0, len(content), BLOCK_SIZE):
        blocks = blocks_by_prefix[content[start:start + 16]]
        if len(blocks) == 1:  # A free block may hold a second copy of the bytes.
            masks[blocks[0] // BLOCKS_PER_WORD] |= 1 << blocks[0] % BLOCKS_PER_WORD
    return masks


def find_data_bitmap(memory, masks):
    """Returns the offset of the only array of 32-bit values that have all the bits of `masks`."""
    offsets = [
        offset
        for offset in range(0, len(memory) - len(masks) * WORD_SIZE, BITMAP_ALIGNMENT)
        if all(
            struct.unpack_from("<Q", memory, offset + index * WORD_SIZE)[0] & (mask | -1 << 32)
            == mask
            for index, mask in enumerate(masks)
        )
    ]
    assert len(offsets) == 1, f"{len(offsets)} offsets match the data bitmap, expected 1"
    return offsets[0]


def test(network, is_control):
    def has_no_arbiter():
        members = network.get_members(url)
        return members and not members[0]["is_redundant"]

    url = start_member(network)
    content = append_until_full(network.mount_pool("host", url) + "/file")
    # Without a host, no batch changes the bitmap during the injection.
    network.unmount_pool("host")
    if not is_control:
        network.stop_server("c")
        assert wait_until(has_no_arbiter, 90)
    with open(network.get_pool_path("a"), "r+b") as file, mmap.mmap(file.fileno(), 0) as memory:
        masks = compute_block_masks(memory, content)
        bitmap_offset = find_data_bitmap(memory, masks)
        for index, mask in enumerate(masks):
            offset = bitmap_offset + index * WORD_SIZE
            (value,) = struct.unpack_from("<I", memory, offset)
            struct.pack_into("<I", memory, offset, value & ~(mask & -mask))
    if root := network.try_mount("host", url):
        with contextlib.suppress(OSError):  # A refusal of the write is correct.
            append_until_full(root + "/new")
        network.unmount_pool("host")
    if not is_control:
        network.start_arbiter("c")
    assert network.wait_for_redundancy(url, 90), network.read_log("a")
    result = network.run_command("operator", "fsck", "--repair", url, timeout=90)
    print(network.read_log("a", 12) + result.stdout[-400:])
    actual = try_read_file(network.mount_pool("host", url) + "/file")
    if isinstance(actual, OSError):
        return f"the read of the first file gives {actual}"
    if actual != content:
        return (
            "the first file has the bytes of another file, with no error; `fsck --repair` exits "
            f"with {result.returncode}"
        )


run_test(test, timeout=280)
