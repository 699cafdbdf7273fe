#!/usr/bin/env python3
"""A move must not retire the only intact copy of a page.

One bit of file data is flipped in the running primary of member 1. Its backup is intact.
The backup's machine is then moved as in docs/operations/replication.md, and `fsck --repair` runs.
Expected: the file is intact. --control runs `fsck --repair` without the move.
"""
import mmap
import os
import signal
import time

from harness.files import try_read_file, write_file
from harness.network import find_port_pair
from harness.ring_cluster import run_test


def flip_data_bit(path, content):
    with open(path, "r+b") as file, mmap.mmap(file.fileno(), 0) as memory:
        markers = (content[start:start + 512] for start in range(0, len(content), 65536))
        marker = next(marker for marker in markers if memory.find(marker) >= 0)
        while (offset := memory.find(marker)) >= 0:
            memory[offset] ^= 1


def test(ring, is_control):
    content = os.urandom(8 << 20)
    write_file(ring.mount_pool() + "/file", content)
    flip_data_bit(ring.get_pool_path(1), content)
    if not is_control:
        ring.machines[2] = f"127.0.0.1:{find_port_pair()}"
        ring.url = "tcp://" + "+".join(ring.machines)
        ring.servers[3] = ring.start_process(
            "server3",
            "serve",
            ring.get_pool_path(3),
            "--machines",
            ",".join(ring.machines),
            "--this-machine",
            ring.machines[2],
            "--size",
            "192M",
            "--max-hosts",
            "8",
            "--threads",
            "2",
            *ring.server_options,
        )
        deadline = time.monotonic() + 40
        while ring.read_log("server2", 1000).count("can be stopped") < 2:
            assert time.monotonic() < deadline, "the move did not end"
            time.sleep(0.1)
        ring.stop_server(2, signal.SIGTERM)
        assert ring.wait_for_redundancy(30)
        print([line for line in ring.read_log("server1", 1000).splitlines() if "repaired" in line])
    result = ring.run_command("fsck", "--repair", ring.url)
    print(result.stdout + result.stderr)
    actual = try_read_file(ring.mount_pool() + "/file")
    if actual != content:
        return f"the file, of which the backup had an intact copy, gives {actual!r:.60}"


run_test(test, server_options=("--failover-timeout", "5s"))
