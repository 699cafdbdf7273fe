#!/usr/bin/env python3
"""An io_uring write with RWF_APPEND overwrites nothing (P1), although an fstat gets another host's
new size before the daemon sees the write. With --control, there is no such fstat.
"""
import os
import threading
import time

from harness.files import read_file, write_file
from harness.mount_cluster import run_test
from asynchronous_steps import IORING_OP_WRITE, Ring, delay_requests


def test_append(cluster, is_control):
    first, second = cluster.start_hosts(2)
    ring = Ring()
    for name in range(3):
        write_file(f"{second}/{name}", b"0000")
        descriptor = os.open(f"{first}/{name}", os.O_WRONLY)
        other_appender = os.open(f"{second}/{name}", os.O_WRONLY | os.O_APPEND)
        os.write(other_appender, b"1111")
        os.fstat(descriptor)
        delay_requests(cluster, 0)
        os.write(other_appender, b"2222")
        if not is_control:
            threading.Thread(target=os.fstat, args=(descriptor,)).start()
            time.sleep(0.1)
        result = ring.run_with_retry(IORING_OP_WRITE, descriptor, 0, b"3333", os.RWF_APPEND)
        content = read_file(f"{second}/{name}")
        if (result, content) != (4, b"0000111122223333"):
            return f"the append returned {result}, and the content is {content}"


run_test(test_append)
