#!/usr/bin/env python3
"""A lock must be free once its holder has exited and the pool has been repaired. One bit of its
record is flipped in the primary while the holder runs, and the backup is intact. With --control,
`fsck --repair` precedes the exit.
"""
import fcntl
import os
import re
import struct
import subprocess
import time

from harness.files import read_file, write_file
from harness.records import write_bytes
from harness.ring_cluster import run_test
from harness.system_calls import get_errno_name
from harness.verdict import SetupError
from harness.waiting import wait_until

# Distinctive bounds, by which the script finds the lock's record.
FIRST_BYTE, LAST_BYTE = 0x1234567890AB, 0x2345678901BC
HOLDER_PROGRAM = f"""
import fcntl, sys
file = open(sys.argv[1], "r+b")
fcntl.lockf(file, fcntl.LOCK_EX, {LAST_BYTE - FIRST_BYTE + 1}, {FIRST_BYTE})
print("locked", flush=True)
sys.stdin.read()
"""


def damage_lock_record(ring):
    """Freed versions of the record have the same bytes, so this damages each of them."""
    pattern = re.escape(struct.pack("<QQ", FIRST_BYTE, LAST_BYTE))
    paths = map(ring.get_pool_path, range(len(ring.machines)))
    matches = [(path, match) for path in paths for match in re.finditer(pattern, read_file(path))]
    if not matches:
        raise SetupError("no primary has the lock's record")
    for path, match in matches:
        write_bytes(path, match.start(), bytes([match[0][0] ^ 1]))


def repair_pool(ring):
    result = ring.run_command("fsck", "--repair", ring.url)
    if result.returncode not in (0, 3):
        raise SetupError(f"the repair failed: {result.stdout}{result.stderr}")


def test_lock(ring, is_control):
    first, second = ring.mount_pool(), ring.mount_pool()
    write_file(f"{first}/lock", b"x")
    holder = ring.start_program(["python3", "-c", HOLDER_PROGRAM, f"{first}/lock"],
                                stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    holder.stdout.readline()
    # The holder's host has the record in its cache. This request of another host replaces it.
    descriptor = os.open(f"{second}/lock", os.O_RDWR)
    fcntl.lockf(descriptor, fcntl.LOCK_EX, 1, 0)
    damage_lock_record(ring)
    if is_control:
        repair_pool(ring)
    holder.communicate(timeout=20)
    time.sleep(1)
    repair_pool(ring)

    def try_lock():
        return get_errno_name(fcntl.lockf, descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, FIRST_BYTE)

    if wait_until(lambda: try_lock() is None, 20, 0.5):
        return None
    return f"20 s after the holder's exit and the repair, its range gives {try_lock()}"


run_test(test_lock, server_options=("--lease", "3s"))
