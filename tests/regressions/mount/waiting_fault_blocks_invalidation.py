#!/usr/bin/env python3
"""Host A holds the mapping lock of `shared`, and is paused. A process on host B loads one page
after another through a read-only mapping. Another opens the file O_RDWR, so that B drops its pages
while the next fault waits for A. Expected: that `open` returns. With --control, A is not paused.
"""
import mmap
import os

from harness.files import write_file
from harness.mount_cluster import run_test
from harness.waiting import wait_or_fail
from handover_steps import start_lock_holder, wait_for_exit

PAGE_COUNT = 1 << 20


def test_invalidation(cluster, is_control):
    first, second = cluster.start_hosts(2)
    write_file(f"{first}/shared", b"")
    os.truncate(f"{first}/shared", PAGE_COUNT * mmap.PAGESIZE)
    start_lock_holder(cluster, f"{first}/shared")
    if not is_control:
        cluster.pause_host(0)
    has_pages = mmap.mmap(-1, 1)

    def load_pages():
        mapping = mmap.mmap(os.open(f"{second}/shared", os.O_RDONLY), 0, prot=mmap.PROT_READ)
        mapping.madvise(mmap.MADV_RANDOM)
        for index in range(PAGE_COUNT):
            has_pages[0] = mapping[index * mmap.PAGESIZE] + index > 10000

    def open_file():
        os.open(f"{second}/shared", os.O_RDWR)

    cluster.start_child(load_pages)
    wait_or_fail(lambda: has_pages[0], 50, "the loads")
    if (status := wait_for_exit(cluster, cluster.start_child(open_file), 30)) != 0:
        return f"the open on host B has the exit status {status} after 30 s"


run_test(test_invalidation)
