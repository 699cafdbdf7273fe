#!/usr/bin/env python3
"""The image of a running durable backup loses its second half.

Expected: the replica catches up in a new file, which then has every confirmed file without the
primary. With --control, the image is not truncated.
"""
import os

from durable_steps import run_test
from harness.waiting import wait_until


def test(pool, is_control):
    pool.add_files(pool.mount_pool(pool.url), "file", 10, 100_000)
    index = pool.find_replica("backup")
    if not is_control:
        os.truncate(pool.get_path(index), os.path.getsize(pool.get_path(index)) // 2)
        if not wait_until(lambda: "confirms no more" in pool.read_log(f"server{index}"), 20):
            return "the replica continues with a truncated image"
    pool.wait_for_redundancy()
    pool.servers[1 - index].kill()
    return pool.describe_lost_files()


run_test(test, "pair")
