#!/usr/bin/env python3
"""A drive that needs 5 s for one checkpoint, but always makes progress, is not stalled.

The log of 64 MiB begins a checkpoint at 16 MiB. With --control, the drives stay fast.
"""
from durable_steps import run_test


def test(pool, is_control):
    mount_point = pool.mount_pool(pool.url)
    pool.add_files(mount_point, "fast", 48, 250_000)
    for disk in pool.disks:
        disk.send_command("set_write_rate", None if is_control else 3_000_000)
    pool.add_files(mount_point, "slow", 32, 250_000)
    if any("its disk has not answered" in pool.read_log(f"server{index}") for index in range(2)):
        return "a replica has given up its role"


run_test(test, "pair", pool_size="2G", disk_size=2300 << 20,
         server_options=["--failover-timeout", "900ms"])
