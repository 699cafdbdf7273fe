#!/usr/bin/env python3
"""`fsck --repair` must restore a page of member 1 from its backup, also if member 0 has one copy.

--control gives member 0 a second copy too.
"""
import mmap
import os

from harness.files import try_read_file, write_file
from layout_steps import run_test


def test(layout, is_control):
    layout.start_members({0, 1} if is_control else {1})
    content = os.urandom(8 << 20)
    write_file(layout.mount_pool() + "/file", content)
    with open(layout.get_pool_path(1), "r+b") as file, mmap.mmap(file.fileno(), 0) as memory:
        markers = (content[start:start + 512] for start in range(0, len(content), 65536))
        marker = next(marker for marker in markers if memory.find(marker) >= 0)
        while (offset := memory.find(marker)) >= 0:
            memory[offset] ^= 1
    result = layout.run_command("fsck", "--repair", layout.url)
    print(result.returncode, result.stdout + result.stderr)
    actual = try_read_file(layout.mount_pool() + "/file")
    if actual != content:
        return f"the file, of which the backup has an intact copy, gives {actual!r:.60}"


run_test(test)
