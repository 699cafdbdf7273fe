#!/usr/bin/env python3
"""A primary that finds damage in a page that a batch changes must not confirm or log that batch.

A file fills the pool. In the running primary of member 0, each word of the data bitmap then loses
the bit of one block of that file, so the next allocation takes used blocks wherever it starts.
Expected: the existing file and the pool are intact, at least after `fsck --repair`.
--control clears the bits in the backup's file instead.
"""
import collections
import mmap
import os
import re
import struct
import time

from harness.files import try_read_file
from harness.ring_cluster import run_test

BLOCK_SIZE = 4096
WORD_SIZE = 16
BLOCKS_PER_WORD = 32
BITMAP_ALIGNMENT = 256
BLOCK_COUNT_OFFSET = 448  # Of `data_block_count` in the superblock's PartitionGeometry.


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


def compute_block_masks(ring, content):
    """Returns, for each word of member 0's data bitmap, the bits of the blocks with `content`."""
    members = [try_read_file(ring.get_pool_path(index)) for index in range(len(ring.machines))]
    (block_count,) = struct.unpack_from("<Q", members[0], BLOCK_COUNT_OFFSET)
    heap_offset = len(members[0]) - (block_count + 1) * BLOCK_SIZE  # The trailer's page follows.
    masks = [0] * (block_count // BLOCKS_PER_WORD)
    blocks_by_prefix = collections.defaultdict(list)
    for block in range(block_count * len(members)):
        member, index = divmod(block, block_count)
        offset = heap_offset + index * BLOCK_SIZE
        blocks_by_prefix[members[member][offset:offset + 16]].append(block)
    for start in range(0, len(content), BLOCK_SIZE):
        blocks = blocks_by_prefix[content[start:start + 16]]
        # A free block may hold a second copy of the bytes.
        if len(blocks) == 1 and blocks[0] < block_count:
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


def wait_for_repair(ring, log_name):
    deadline = time.monotonic() + 30
    while time.monotonic() < deadline:
        if re.search("(?s)found damage.*has repaired", ring.read_log(log_name, 1000)):
            return True
        time.sleep(0.05)
    return False


def test(ring, is_control):
    content = append_until_full(ring.mount_pool() + "/file")
    # Without a host, no batch changes the bitmap during the injection.
    daemon, _ = ring.mounts[0]
    daemon.terminate()
    daemon.wait(30)
    masks = compute_block_masks(ring, content)
    damaged_path = ring.get_pool_path(1) + ".1" if is_control else ring.get_pool_path(0)
    with open(damaged_path, "r+b") as file, mmap.mmap(file.fileno(), 0) as memory:
        bitmap_offset = find_data_bitmap(memory, masks)
        for index, mask in enumerate(masks):
            offset = bitmap_offset + index * WORD_SIZE
            (value,) = struct.unpack_from("<I", memory, offset)
            struct.pack_into("<I", memory, offset, value & ~(mask & -mask))
    append_until_full(ring.mount_pool() + "/new")
    has_repaired = wait_for_repair(ring, f"server{int(is_control)}")
    assert ring.wait_for_redundancy(30)
    result = ring.run_command("fsck", "--repair", ring.url)
    print(
        [
            line
            for line in result.stdout.splitlines()
            if line.startswith(("error", "re")) and "  " not in line
        ]
    )
    actual = try_read_file(ring.mount_pool() + "/file")
    if isinstance(actual, OSError):
        return f"the existing file gives {actual}"
    if actual != content:
        offset = next(
            start
            for start in range(0, len(content), 4096)
            if actual[start:start + 4096] != content[start:start + 4096]
        )
        return f"the existing file has the bytes of another file at offset {offset}, with no error"
    if result.returncode == 1:
        return "both copies are damaged, and `fsck --repair` cannot repair them"
    if not has_repaired:
        return "the damaged replica did not report the damage and repair it within 30 s"


run_test(test, server_options=("--failover-timeout", "5s"))
