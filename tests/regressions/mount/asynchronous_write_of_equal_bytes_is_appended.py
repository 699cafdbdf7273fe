#!/usr/bin/env python3
"""An AIO write at a former end of the file keeps its offset (P1), although its thread has gone on
to append the same bytes. With --control, it appends other bytes.
"""
import os

from harness.files import read_file, write_file
from harness.mount_cluster import run_test
from asynchronous_steps import AioWrite, delay_requests


def test_write(cluster, is_control):
    first, second = cluster.start_hosts(2)
    write_file(f"{second}/file", b"0000")
    descriptor = os.open(f"{first}/file", os.O_WRONLY | os.O_DIRECT)
    os.pwrite(os.open(f"{second}/file", os.O_WRONLY), b"1111", 4)
    os.fstat(descriptor)
    record = b"3333" if is_control else b"2222"
    delay_requests(cluster, 0)
    write = AioWrite(descriptor, b"2222", 4)
    os.pwritev(descriptor, [record], 0, os.RWF_APPEND)
    result, content = write.wait_for_result(), read_file(f"{second}/file")
    if (result, content) != (4, b"00002222" + record):
        return f"the write returned {result}, and the content is {content}"


run_test(test_write)
