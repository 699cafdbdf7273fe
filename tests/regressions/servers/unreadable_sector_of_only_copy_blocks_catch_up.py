#!/usr/bin/env python3
"""The backup's files are lost, and one block of file data is unreadable on the primary's drive.

Expected: the member becomes redundant, and only that file is damaged. With --control, the block
stays readable.
"""
import os

from durable_steps import run_test
from harness.files import try_read_file
from harness.waiting import wait_or_fail


def test(pool, is_control):
    pool.add_uncached_files()
    index = pool.find_replica("primary")
    pool.servers[1 - index].kill()
    pool.servers[1 - index].wait()
    os.unlink(pool.get_path(1 - index))
    if not is_control:
        pool.disks[index].send_command("make_unreadable", pool.contents["file5"][8192:8256])
    old_size = len(pool.read_log(f"server{1 - index}"))
    pool.start_server(1 - index)

    def has_failed_repeatedly():
        return pool.read_log(f"server{index}").count("confirms no more requests") >= 3

    def has_caught_up():
        return "it has caught up" in pool.read_log(f"server{1 - index}")[old_size:]

    wait_or_fail(lambda: has_failed_repeatedly() or has_caught_up(), 60, "the catch-up")
    if has_failed_repeatedly():
        return "each catch-up ends at the unreadable block"
    pool.wait_for_redundancy()
    mount_point = pool.mount_pool(pool.url)
    if not is_control:
        del pool.contents["file5"]
        if not isinstance(try_read_file(f"{mount_point}/file5"), OSError):
            return "the damaged file gives no error"
        pool.run_command("fsck", "--data", "--repair", pool.url)
    pool.run_checked("fsck", "--data", pool.url)
    # These may reuse the block, and exceed the log's capacity, so that checkpoints release it.
    pool.add_files(mount_point, "new", 40, 1_000_000)
    return pool.describe_lost_files()


run_test(test, "pair")
