#!/usr/bin/env python3
"""Damage to the last group of a primary's log must not erase a confirmed change from its backup.

Both servers are killed, and one bit of that group is flipped. With --control, no bit is flipped.
"""
import os
import signal
import struct

from durable_steps import run_test

BLOCK_SIZE = 4096
RING_OFFSET = 2 * BLOCK_SIZE


def damage_last_group(path):
    with open(path, "r+b") as log:
        ring = log.read()[RING_OFFSET:]
        # A group begins with its checksum, its position and its size.
        positions = ((struct.unpack_from("<8xQ", ring, offset)[0], offset)
                     for offset in range(0, len(ring), BLOCK_SIZE))
        _, offset = max(item for item in positions if item[0] % len(ring) == item[1])
        log.seek(RING_OFFSET + offset + 30)
        log.write(bytes([ring[offset + 30] ^ 1]))


def test(pool, is_control):
    mount_point = pool.mount_pool(pool.url)
    pool.add_files(mount_point, "old", 5)
    log_path = pool.get_log_path(pool.find_replica("primary"))
    os.rename(f"{mount_point}/old4", f"{mount_point}/renamed")
    pool.stop_servers(signal.SIGKILL)
    pool.mounts[-1].kill()
    pool.contents["renamed"] = pool.contents.pop("old4")
    if not is_control:
        damage_last_group(log_path)
    pool.start_pool()
    return pool.describe_lost_files()


run_test(test, "pair")
