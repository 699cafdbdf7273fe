#!/usr/bin/env python3
"""A catch-up must not replace the only intact copy of a block with a damaged one.

The backup of member 1 is stopped, 512 data bytes of the running primary's file are zeroed, and the
backup is started again. Expected: one of the two files still has these bytes. --control damages the
backup's file instead.
"""
import mmap
import os
import signal

from harness.files import try_read_file, write_file
from harness.ring_cluster import run_test


def test(ring, is_control):
    content = os.urandom(8 << 20)
    write_file(ring.mount_pool() + "/file", content)
    ring.stop_server(2, signal.SIGTERM)
    # This read also waits until member 1 serves without its backup.
    assert try_read_file(ring.mount_pool() + "/file") == content
    paths = [ring.get_pool_path(1), ring.get_pool_path(2) + ".1"]
    with open(paths[is_control], "r+b") as file, mmap.mmap(file.fileno(), 0) as memory:
        markers = (content[start:start + 512] for start in range(0, len(content), 65536))
        marker = next(marker for marker in markers if memory.find(marker) >= 0)
        while (offset := memory.find(marker)) >= 0:
            memory[offset:offset + len(marker)] = bytes(len(marker))
    ring.start_server(2)
    ring.wait_for_redundancy(60)
    if not any(marker in try_read_file(path) for path in paths):
        return "the catch-up copied the damaged block over the intact one"


run_test(test)
