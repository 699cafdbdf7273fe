#!/usr/bin/env python3
"""A removed file that stays open counts like other data after a minute (docs/guide/eviction.md).

Such a file takes a fifth of a pool whose tree has the budget 100%. Entries then fill the pool, and
the hosts become idle. They must free about a tenth of the pool. With --control, the file keeps its
name.
"""
import os

from harness.files import KIB, MIB, write_sized_file
from harness.operator_cluster import run_test
from harness.waiting import wait_until

ENTRY_SIZE = 256 * KIB
TIMEOUT = 85


def check_behaviour(fixture):
    mount_point = fixture.mount_pool(fixture.create_pool("pool", size="256M"))
    fixture.run_command("cache", "create", f"{mount_point}/cache", "--max-size", "100%")
    os.mkdir(f"{mount_point}/cache/cas")

    def get_free_fraction():
        status = os.statvfs(mount_point)
        return status.f_bfree / status.f_blocks

    write_sized_file(f"{mount_point}/large", 48 * MIB)
    with open(f"{mount_point}/large", "rb"):
        if not fixture.is_control:
            os.unlink(f"{mount_point}/large")
        for _ in range(256 * MIB // ENTRY_SIZE):
            write_sized_file(f"{mount_point}/cache/cas/{os.urandom(32).hex()}", ENTRY_SIZE)
        if wait_until(lambda: get_free_fraction() > 0.06, TIMEOUT, interval=0.5):
            return None
        return f"{get_free_fraction():.1%} of the pool are free after {TIMEOUT} s"


run_test(check_behaviour)
