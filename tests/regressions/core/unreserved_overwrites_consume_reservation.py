#!/usr/bin/env python3
"""After fallocate(), the first write to each block of its range must succeed on a full pool.

The first MiB of a file is reserved, and 32 MiB are written after it. On the full pool, blocks of
those 32 MiB are overwritten, which may succeed or fail. Then each reserved block is written once.
Other files take each block that becomes free meanwhile.
The control omits the overwrites outside the reserved range.
"""

import errno
import os

from harness.library_cluster import run_test
from full_pool_steps import fill_data_heap

BLOCK_SIZE = 4096
RESERVED_SIZE = 1 << 20
WRITTEN_SIZE = 32 << 20


def find_violation(cluster, is_control):
    cluster.make_pool("--size", "128M")
    mount_point = cluster.start_mount("host0", cluster.pool_path)
    with open(f"{mount_point}/file", "w+b", buffering=0) as file:
        os.posix_fallocate(file.fileno(), 0, RESERVED_SIZE)
        os.pwrite(file.fileno(), b"a" * WRITTEN_SIZE, RESERVED_SIZE)
        fill_data_heap(f"{mount_point}/filler")
        try:
            for offset in range(0, 0 if is_control else WRITTEN_SIZE, 2 * BLOCK_SIZE):
                os.pwrite(file.fileno(), b"b" * BLOCK_SIZE, RESERVED_SIZE + offset)
                if offset % (128 * BLOCK_SIZE) == 0:
                    fill_data_heap(f"{mount_point}/filler{offset}")
        except OSError as error:
            if error.errno != errno.ENOSPC:
                raise
            print(f"ENOSPC after {offset // (2 * BLOCK_SIZE)} unreserved overwrites")
        # Every second block comes first, since each of those splits an extent.
        offsets = range(0, RESERVED_SIZE, BLOCK_SIZE)
        for offset in [*offsets[::2], *offsets[1::2]]:
            try:
                os.pwrite(file.fileno(), b"c" * BLOCK_SIZE, offset)
            except OSError as error:
                return f"the first write to reserved block {offset // BLOCK_SIZE} fails: {error}"
    return None


run_test(find_violation)
