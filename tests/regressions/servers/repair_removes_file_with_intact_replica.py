#!/usr/bin/env python3
"""`fsck --data` must report damaged data in a backup, and `fsck --repair` must restore each copy of
member 1 from the other, also if they are damaged in different pages. While the backup is stopped,
it must not remove the file.
"""
import mmap
import os
import signal

from harness.files import try_read_file, write_file
from harness.ring_cluster import run_test


def damage_data(path, marker):
    with open(path, "r+b") as file, mmap.mmap(file.fileno(), 0) as memory:
        while (offset := memory.find(marker)) >= 0:
            memory[offset] ^= 1


def test(ring, is_control):
    content = os.urandom(8 << 20)
    write_file(ring.mount_pool() + "/file", content)
    primary, backup = ring.get_pool_path(1), ring.get_pool_path(2) + ".1"
    image = try_read_file(primary)
    candidates = (content[start:start + 512] for start in range(0, len(content), 65536))
    markers = (marker for marker in candidates if marker in image)
    for paths, stops_backup in (([backup], False), ([primary, backup], False), ([primary], True)):
        if stops_backup:
            ring.stop_server(2, signal.SIGTERM)
            # This read waits until member 1 serves without its backup.
            assert try_read_file(ring.mount_pool() + "/file") == content
        damage = [] if is_control else [(path, next(markers)) for path in paths]
        for path, marker in damage:
            damage_data(path, marker)
        result = ring.run_command("fsck", "--data", ring.url)
        if result.stdout.count("error: member 1") != len(damage):
            return f"fsck --data does not report {len(damage)} damaged copies: {result.stdout}"
        if stops_backup:
            ring.run_command("fsck", "--repair", ring.url)
            ring.start_server(2)
            ring.wait_for_redundancy(60)
        result = ring.run_command("fsck", "--repair", ring.url)
        path = ring.mount_pool() + "/file"
        if not os.path.exists(path) or try_read_file(path) != content:
            return f"fsck --repair lost a file whose second copy was intact: {result.stdout}"
        if result.returncode == 1 or any(
            marker not in try_read_file(path) for path, marker in damage
        ):
            return f"fsck --repair left damage: {result.stdout} {result.stderr}"
        ring.wait_for_redundancy(60)


# The catch-up after a false timeout would repair the damage by itself.
run_test(test, server_options=("--failover-timeout", "5s"))
