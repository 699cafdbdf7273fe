#!/usr/bin/env python3
"""Writes to one reserved file must not take the spare blocks of another.

One host, one thread, no fault. `busy` and `victim` are reserved by fallocate(), and the pool is
filled. `busy` is overwritten with 4 KiB and 1 MiB at a time, which its second fallocate() covers.
After each of these writes, the first block of `victim` is written. At the end, every block of
`victim` is written. With --control `busy` is not written.
"""
import os
import random
import sys
import time

from harness.library_cluster import run_test
from reserved_range_steps import BLOCK_SIZE, fill_pool, reserve_file

FILE_SIZE = 16 << 20
DURATION_SECONDS = 30


def count_spare_blocks(descriptor):
    return (os.fstat(descriptor).st_blocks * 512 - FILE_SIZE) // BLOCK_SIZE


def try_write(descriptor, size, offset):
    try:
        return os.pwrite(descriptor, b"a" * size, offset) == size
    except OSError:
        return False


def find_violation(cluster, is_control):
    cluster.make_pool("--size", "160M")
    location = cluster.start_server() if "--remote" in sys.argv else cluster.pool_path
    mount = cluster.start_mount("host", location)
    for name in ("busy", "victim"):
        reserve_file(f"{mount}/{name}", FILE_SIZE)
    busy, victim = (os.open(f"{mount}/{name}", os.O_WRONLY) for name in ("busy", "victim"))
    os.write(busy, b"a")
    os.posix_fallocate(busy, 0, FILE_SIZE)
    fill_pool(mount)
    print(f"spare blocks: busy {count_spare_blocks(busy)}, victim {count_spare_blocks(victim)}")
    generator, deadline = random.Random(0), time.monotonic() + DURATION_SECONDS
    for write_count in range(1, 20001):
        size = generator.choice([BLOCK_SIZE, BLOCK_SIZE, 1 << 20])
        if not is_control:
            try_write(busy, size, generator.randrange(0, FILE_SIZE - size, BLOCK_SIZE))
        if not try_write(victim, BLOCK_SIZE, 0) or time.monotonic() > deadline:
            break
    print(
        f"after {write_count} writes: busy {count_spare_blocks(busy)}, "
        f"victim {count_spare_blocks(victim)}"
    )
    offsets = list(range(BLOCK_SIZE, FILE_SIZE, BLOCK_SIZE))
    generator.shuffle(offsets)
    for index, offset in enumerate(offsets):
        if not try_write(victim, BLOCK_SIZE, offset):
            return f"the first write to offset {offset} of `victim` fails, after {index} others"
    return None


run_test(find_violation)
