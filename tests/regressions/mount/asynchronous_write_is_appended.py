#!/usr/bin/env python3
"""An AIO write at a former end of the file keeps its offset (P1), although its thread has gone on
to append, to the same file or another one. With --control, the thread does not append.
"""
import os

from harness.files import read_file, write_file
from harness.mount_cluster import run_test
from asynchronous_steps import AioWrite, delay_requests


def test_write(cluster, is_control):
    first, second = cluster.start_hosts(2)
    for name, log_name in (("a", "log"), ("b", "b")):
        write_file(f"{second}/{name}", b"0000")
        descriptor = os.open(f"{first}/{name}", os.O_WRONLY | os.O_DIRECT)
        log = os.open(f"{first}/{log_name}", os.O_WRONLY | os.O_CREAT)
        os.pwrite(os.open(f"{second}/{name}", os.O_WRONLY), b"1111", 4)
        os.fstat(descriptor)
        delay_requests(cluster, 0)
        write = AioWrite(descriptor, b"2222", 4)
        if not is_control:
            os.pwritev(log, [b"3333"], 0, os.RWF_APPEND)
        result, content = write.wait_for_result(), read_file(f"{second}/{name}")
        expected = b"00002222" + (b"3333" if name == log_name and not is_control else b"")
        if (result, content) != (4, expected):
            return f"the write returned {result}, and the content is {content}, not {expected}"


run_test(test_write)
