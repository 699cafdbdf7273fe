#!/usr/bin/env python3
"""One bit flips in a high-water mark of one replica file while all servers are stopped.

The other copy is intact, so the pool must be mountable after the restart.
--control flips no bit. With --history, the bit is in a run ID of the batch history instead.
"""
import os
import signal
import sys

from harness.files import try_read_file, write_file
from harness.ring_cluster import run_test

# The marks are between offset 1024 and the dirty flag (offset 2048).
MARK_OFFSETS = range(1024, 2048, 16)
HISTORY_OFFSETS = range(4096 - 124 * 16, 4096, 16)


def get_run_ids(path, offsets):
    with open(path, "rb") as file:
        page = file.read(4096)
    return {page[o + 8:o + 16]: o + 8 for o in offsets if any(page[o + 8:o + 16])}


def test(ring, is_control):
    content = os.urandom(8 << 20)
    write_file(ring.mount_pool() + "/file", content)
    ring.mounts[0][0].terminate()
    ring.mounts[0][0].wait(15)
    assert ring.wait_for_redundancy(40)
    for server in ring.servers.values():
        server.send_signal(signal.SIGSTOP)
    for index in ring.servers:
        ring.stop_server(index)
    marks = get_run_ids(ring.get_pool_path(0), MARK_OFFSETS)
    runs = get_run_ids(ring.get_pool_path(1), HISTORY_OFFSETS)
    (run_id,) = marks.keys() & runs.keys()
    index, offset = (1, runs[run_id]) if "--history" in sys.argv else (0, marks[run_id])
    if not is_control:
        with open(ring.get_pool_path(index), "r+b") as file:
            os.pwrite(file.fileno(), bytes([run_id[0] ^ 1]), offset)
    for server_index in ring.servers:
        ring.start_server(server_index)
    ring.wait_for_redundancy(40)
    with open(ring.get_pool_path(index + 1) + ".1", "rb") as file:
        is_backup_intact = os.pread(file.fileno(), 8, offset) == run_id
    try:
        path = ring.mount_pool()
    except RuntimeError as error:
        return f"offset {offset}, is_backup_intact={is_backup_intact}: {str(error).strip()}"
    return None if try_read_file(path + "/file") == content else "the file is unreadable"


run_test(test)
