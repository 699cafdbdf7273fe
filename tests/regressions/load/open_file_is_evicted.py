#!/usr/bin/env python3
"""Hosts never evict a file that is open on any host. One host stores entries in a tree with a
budget. Another opens old entries, sees with fstat that they have their name, and keeps them open
for 0.2 s, after which they must still have it. With --control, it opens new entries.
"""
import collections
import mmap
import os
import time

from harness.files import write_file
from harness.load_cluster import run_test

ENTRY_SIZE, BUDGET_COUNT, HOLD_SECONDS = 16384, 1024, 0.2
stored_count = memoryview(mmap.mmap(-1, 8)).cast("q")


def store_entries(directory):
    for index in range(10**6):
        write_file(f"{directory}/tmp.entry", b"x" * ENTRY_SIZE)
        os.rename(f"{directory}/tmp.entry", f"{directory}/{index}")
        stored_count[0] = index + 1


def test_eviction(cluster, is_control):
    cluster.create_pool(is_remote=True)
    writer_host, reader_host = cluster.start_host(), cluster.start_host()
    os.mkdir(f"{writer_host}/tree")
    cluster.run_command(
        "cache",
        "create",
        "--independent",
        f"{writer_host}/tree",
        "--max-size",
        f"{ENTRY_SIZE * BUDGET_COUNT >> 20}M",
    )
    cluster.start_child(store_entries, f"{writer_host}/tree")
    held, evicted, open_count, index, deadline = (
        collections.deque(),
        [],
        0,
        0,
        time.monotonic() + 40,
    )
    while time.monotonic() < deadline and len(evicted) < 3:
        # Every eighth entry is opened once, shortly before it is due for eviction.
        index = max(index, stored_count[0] - 4 * BUDGET_COUNT)
        if index < stored_count[0] - (0 if is_control else BUDGET_COUNT * 7 // 8) and not (
            is_control and index < stored_count[0] - 50
        ):
            try:
                descriptor = os.open(f"{reader_host}/tree/{index}", os.O_RDONLY)
                if os.fstat(descriptor).st_nlink == 1:
                    held.append((time.monotonic() + HOLD_SECONDS, index, descriptor))
                    open_count += 1
                    time.sleep(0.01)
                else:
                    os.close(descriptor)
            except FileNotFoundError:
                pass
            index += 1
        else:
            index += index < stored_count[0] - 50 and is_control
            time.sleep(0.0002)
        while held and held[0][0] < time.monotonic():
            _, name, descriptor = held.popleft()
            if not os.path.exists(f"{reader_host}/tree/{name}"):
                evicted.append(name)
            os.close(descriptor)
    assert stored_count[0] > 2 * BUDGET_COUNT and open_count, "nothing was evicted or opened"
    if evicted:
        return (
            f"{len(evicted)} of {open_count} open files were evicted, while"
            f" {stored_count[0]} entries were stored"
        )


run_test(test_eviction)
