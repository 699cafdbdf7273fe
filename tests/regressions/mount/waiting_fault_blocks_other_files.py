#!/usr/bin/env python3
"""A fault on host B waits for the mapping lock of `shared`, whose holder A is paused. Host C
appends to `shared`, and writes to `unrelated`, which A has never used. Expected: B's mapping of
`unrelated` shows the write. With --control, A is not paused.
"""
import mmap
import os
import time

from harness.files import write_file
from harness.mount_cluster import run_test
from harness.waiting import wait_or_fail
from handover_steps import map_file, start_lock_holder, wait_for_exit


def test_other_files(cluster, is_control):
    first, second, third = cluster.start_hosts(3)
    for name in ("shared", "unrelated"):
        write_file(f"{third}/{name}", bytes(100))
    start_lock_holder(cluster, f"{first}/shared")
    is_mapped = mmap.mmap(-1, 1)

    def poll_mapping():
        mapping = mmap.mmap(os.open(f"{second}/unrelated", os.O_RDONLY), 0, prot=mmap.PROT_READ)
        while mapping[0] == 0:
            is_mapped[0] = 1
            time.sleep(0.01)

    pid = cluster.start_child(poll_mapping)
    wait_or_fail(lambda: is_mapped[0], 20, "the load from `unrelated`")
    if not is_control:
        cluster.pause_host(0)
    is_loading = mmap.mmap(-1, 1)

    def load_byte():
        mapping = map_file(f"{second}/shared")
        is_loading[0] = 1
        return mapping[0]

    cluster.start_child(load_byte)
    wait_or_fail(lambda: is_loading[0], 20, "the mapping of `shared`")
    time.sleep(1)
    with open(f"{third}/shared", "ab") as file:
        file.write(b"x")
    time.sleep(3)
    with open(f"{third}/unrelated", "r+b") as file:
        file.write(b"x")
    if (status := wait_for_exit(cluster, pid, 30)) != 0:
        return f"B's mapping of `unrelated` lacks the write after 30 s; exit status {status}"


run_test(test_other_files)
