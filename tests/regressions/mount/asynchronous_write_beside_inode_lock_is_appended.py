#!/usr/bin/env python3
"""An AIO write at a former end of the file keeps its offset (P1), although its thread has gone on
to append the same bytes, and other calls held the inode's lock while the host learned the new size.
With --control, no other call runs.
"""
import os
import threading

from harness.files import read_file, write_file
from harness.mount_cluster import run_test
from asynchronous_steps import AioWrite, delay_requests

ROUND_COUNT = 8


def hold_inode_lock(descriptor, is_finished):
    while not is_finished.is_set():
        os.setxattr(descriptor, "user.name", b"value")


def test_write(cluster, is_control):
    first, second = cluster.start_hosts(2)
    for name in range(ROUND_COUNT):
        write_file(f"{second}/{name}", b"0000")
        descriptor = os.open(f"{first}/{name}", os.O_WRONLY | os.O_DIRECT)
        is_finished = threading.Event()
        threads = [threading.Thread(target=hold_inode_lock, args=(descriptor, is_finished))
                   for _ in range(0 if is_control else 3)]
        for thread in threads:
            thread.start()
        os.pwrite(os.open(f"{second}/{name}", os.O_WRONLY), b"1111", 4)
        os.fstat(descriptor)
        is_finished.set()
        for thread in threads:
            thread.join()
        delay_requests(cluster, 0)
        write = AioWrite(descriptor, b"2222", 4)
        os.pwritev(descriptor, [b"2222"], 0, os.RWF_APPEND)
        result, content = write.wait_for_result(), read_file(f"{second}/{name}")
        if (result, content) != (4, b"000022222222"):
            return f"the write returned {result}, and the content is {content}"


run_test(test_write)
