#!/usr/bin/env python3
"""Two hosts take turns as with LMDB: each appends a page to `data`, and publishes the page count in
a mapping of `counter`. The next host loads that count, and then the last page through its mapping
of `data`, which must neither raise SIGBUS nor be outdated. With --control, one host has all turns.
"""
import ctypes
import mmap
import os

from harness.files import write_file
from harness.mount_cluster import run_test

PAGE_SIZE = 4096
TURN_COUNT = 12

libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
libc.mmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t, *[ctypes.c_int] * 3, ctypes.c_long]


def map_data(root):
    """Python's mmap would refuse a length beyond the end of the file."""
    descriptor = os.open(f"{root}/data", os.O_RDWR)
    size = (TURN_COUNT + 1) * PAGE_SIZE
    return descriptor, libc.mmap(None, size, mmap.PROT_READ, mmap.MAP_SHARED, descriptor, 0)


def take_turns(roots):
    data_mappings = [map_data(root) for root in roots]
    for turn in range(1, TURN_COUNT + 1):
        descriptor, address = data_mappings[turn % 2]
        # Closing `counter` releases its mapping lock, so no handover gives a periodic update time.
        with open(f"{roots[turn % 2]}/counter", "r+b") as file:
            with mmap.mmap(file.fileno(), 0) as counter:
                page_count = counter[0]
                value = ctypes.string_at(address + (page_count - 1) * PAGE_SIZE, 1)[0]
                if (page_count, value) != (turn, turn):
                    print(f"in turn {turn}, the count is {page_count} and its page has {value}")
                    return 1
                os.pwrite(descriptor, bytes([turn + 1]) * PAGE_SIZE, page_count * PAGE_SIZE)
                counter[0] = page_count + 1


def test_turns(cluster, is_control):
    first, second = cluster.start_hosts(2)
    write_file(f"{first}/data", b"\1" * PAGE_SIZE)
    write_file(f"{first}/counter", b"\1")
    pid = cluster.start_child(take_turns, (first, first if is_control else second))
    if status := cluster.wait_for_child(pid):
        return f"the process has ended with status {status}"


run_test(test_turns)
