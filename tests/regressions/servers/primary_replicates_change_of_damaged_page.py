#!/usr/bin/env python3
"""A primary that finds damage in a page that a batch changes must not confirm or log that batch.

One bit of the data bitmap is cleared in the running primary of member 0, and a host fills the pool.
Expected: the existing file and the pool are intact, at least after `fsck --repair`.
--control clears the bit in the backup's file instead.
"""
import mmap
import os
import re
import time

from replication_harness import read_file, run_test

# Only the data bitmap has a page in which each word has 32 set bits.
FULL_PAGE_PATTERN = re.compile(rb"(?s)(?:\xff{4}\0{4}.{8}){256}")


def append_until_full(path, block_size):
    content = bytearray()
    with open(path, "ab", buffering=0) as file:
        try:
            for _ in range(4096):
                block = os.urandom(block_size)
                content += block[: file.write(block)]
        except OSError:
            pass
    return bytes(content)


def list_full_pages(memory):
    return [
        offset
        for offset in range(0, len(memory), 4096)
        if FULL_PAGE_PATTERN.match(memory[offset:offset + 4096])
    ]


def test(ring, is_control):
    path = ring.mount_pool()
    damaged_path = ring.get_pool_path(1) + ".1" if is_control else ring.get_pool_path(0)
    with open(damaged_path, "r+b") as file, mmap.mmap(file.fileno(), 0) as memory:
        content = append_until_full(path + "/file", 1 << 20) + append_until_full(
            path + "/file", 4096
        )
        # Frees blocks for as long as two pages of the bitmap stay full.
        for _ in range(12):
            content = content[: -(2 << 20)]
            os.truncate(path + "/file", len(content))
            time.sleep(0.3)
            if len(list_full_pages(memory)) <= 2:
                break
        time.sleep(1)
        offsets = list_full_pages(memory)
        assert offsets, "no page of the data bitmap is full"
        memory[offsets[0] + 100 * 16] &= ~1
    for _ in range(15):  # The allocator starts at a random word.
        append_until_full(path + "/new", 1 << 20)
        append_until_full(path + "/new", 4096)
        if "found damage" in ring.read_log(f"server{int(is_control)}", 1000):
            break
        os.truncate(path + "/new", 0)
    time.sleep(0.5)
    assert ring.wait_for_redundancy(30)
    print([line for line in ring.read_log("server0", 1000).splitlines() if "found damage" in line])
    result = ring.run_command("fsck", "--repair", ring.url)
    print(
        [
            line
            for line in result.stdout.splitlines()
            if line.startswith(("error", "re")) and "  " not in line
        ]
    )
    actual = read_file(ring.mount_pool() + "/file")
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


run_test(test, server_options=("--failover-timeout", "5s"))
