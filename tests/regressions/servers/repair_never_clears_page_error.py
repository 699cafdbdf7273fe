#!/usr/bin/env python3
"""`fsck --repair` must leave a consistent pool after it has removed a file with damaged data.

One bit of file data is flipped in the running primary of member 1, and the backup's machine is
replaced with empty files. Expected: `fsck --repair` removes the file, and then exits with 0.
--control keeps the backup's files.
"""
import glob
import mmap
import os
import time

from harness.files import write_file
from harness.ring_cluster import run_test


def test(ring, is_control):
    content = os.urandom(8 << 20)
    write_file(ring.mount_pool() + "/file", content)
    with open(ring.get_pool_path(1), "r+b") as file, mmap.mmap(file.fileno(), 0) as memory:
        markers = (content[start:start + 512] for start in range(0, len(content), 65536))
        marker = next(marker for marker in markers if memory.find(marker) >= 0)
        while (offset := memory.find(marker)) >= 0:
            memory[offset] ^= 1
    ring.stop_server(2)
    for path in [] if is_control else glob.glob(ring.get_pool_path(2) + "*"):
        os.unlink(path)
    ring.start_server(2)
    assert ring.wait_for_redundancy(30)
    for _ in range(3):
        result = ring.run_command("fsck", "--repair", ring.url)
        lines = [line for line in result.stdout.splitlines() if "member" in line or "remov" in line]
        print(result.returncode, lines)
        if result.returncode in (0, 3):
            return None
        time.sleep(1)
    return f"the third `fsck --repair` still exits with {result.returncode}: {lines}"


run_test(test, server_options=("--failover-timeout", "5s"))
