#!/usr/bin/env python3
"""One flipped bit in the inode record of an entry stops neither its tree's budget nor `prune`.

48 MiB are written into the damaged entry's directory, under a budget of 16 MiB. Expected: the tree
returns to its budget, and `prune` removes every other entry. With --control, there is no damage.
"""
import mmap
import struct

from harness.files import MIB, write_sized_file
from harness.listener_cluster import ListenerCluster, run_test
from harness.verdict import SetupError
from harness.waiting import wait_until
from cache_steps import measure_directory

DAMAGED_FILE_SIZE = 12345
INODE_KIND = 0x11


def damage_inode(pool_file):
    with open(pool_file, "r+b") as file, mmap.mmap(file.fileno(), 0) as pool:
        size = struct.pack("<Q", DAMAGED_FILE_SIZE)
        offsets = [
            offset
            for offset in range(0, len(pool), 64)
            if pool[offset + 8] == INODE_KIND and pool[offset + 32:offset + 40] == size
        ]
        if not offsets:
            raise SetupError("the pool has no record of the file")
        for offset in offsets:
            pool[offset + 16] ^= 1


def test(binary, is_control):
    with ListenerCluster(binary, "128M") as cluster:
        host = cluster.start_host()
        tree = cluster.create_tree(f"{host.path}/cache", "--independent", "--max-size", "16M")
        write_sized_file(f"{tree}/damaged", DAMAGED_FILE_SIZE)
        cluster.stop_host(host)
        if not is_control:
            damage_inode(cluster.pool_file)
        tree = f"{cluster.start_host().path}/cache"
        for index in range(48):
            write_sized_file(f"{tree}/{index}", MIB)
        if not wait_until(lambda: measure_directory(tree)[1] <= 16 * MIB, 30):
            return [f"{measure_directory(tree)[1] // MIB} MiB stay under a budget of 16 MiB"]
        result = cluster.run_command("prune", tree, "--max-size", "0", check=False)
        if measure_directory(tree)[0] > 0 or result.returncode != (0 if is_control else 1):
            return [f"prune exited with {result.returncode}: {result.stdout}"]
        return []


run_test(test)
