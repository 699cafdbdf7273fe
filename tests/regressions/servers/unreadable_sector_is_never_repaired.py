#!/usr/bin/env python3
"""One block of file data is unreadable on the primary's drive until it is written again.

Expected: the catch-up after the failed read rewrites the block, and that replica then has the file
without its partner. With --control, the block stays readable.
"""
from durable_steps import run_test


def test(pool, is_control):
    pool.add_uncached_files()
    index = pool.find_replica("primary")
    disk = pool.disks[index]
    if not is_control:
        disk.send_command("make_unreadable", pool.contents["file5"][8192:8256])
    if bug := pool.describe_lost_files():
        return bug
    pool.wait_for_redundancy()
    if disk.send_command("has_unreadable_sector"):
        return "the member is redundant, but the block is still unreadable"
    pool.servers[1 - index].kill()
    return pool.describe_lost_files()


run_test(test, "pair")
