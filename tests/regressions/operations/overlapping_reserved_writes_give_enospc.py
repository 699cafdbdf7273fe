#!/usr/bin/env python3
"""docs/reference/limits.md: concurrent writes into a range of fallocate() take turns on a full
pool.

One host writes the file in parts of 1 MiB. At the same time, another writes one block in the middle
of each part. No host is paused. In the control, the small write follows the large one."""
import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness.operator_cluster import run_test
from full_pool_steps import fill_data_heap

BLOCK_SIZE = 4096
PART_SIZE = 1 << 20
PART_COUNT = 160


def check_behaviour(fixture):
    pool = fixture.create_pool("pool", size="256M")
    roots = [fixture.mount_pool(pool) for _ in range(2)]
    first, second = (os.open(root + "/file", os.O_RDWR | os.O_CREAT) for root in roots)
    os.posix_fallocate(first, 0, PART_COUNT * PART_SIZE)
    for index, root in enumerate(roots):
        fill_data_heap(f"{root}/filler{index}-")
    failures = []
    content = b"a" * PART_SIZE
    with ThreadPoolExecutor(1) as executor:
        for index in range(PART_COUNT):
            large_write = executor.submit(os.pwrite, first, content, index * PART_SIZE)
            if fixture.is_control:
                large_write.result()
            time.sleep(index % 20 * 0.00003)
            try:
                os.pwrite(second, b"b" * BLOCK_SIZE, index * PART_SIZE + PART_SIZE // 2)
            except OSError as error:
                failures.append(error)
            large_write.result()
    if failures:
        return f"{len(failures)} of {PART_COUNT} writes of 4 KiB fail: {failures[0]}"


run_test(check_behaviour)
