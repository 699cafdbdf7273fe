#!/usr/bin/env python3
"""An io_uring truncation that succeeds takes effect (P1), also after a write of the same ring has
failed. With --control, there is no write.
"""
import errno
import os

from harness.files import read_file, write_file
from harness.mount_cluster import run_test
from asynchronous_steps import IORING_OP_FTRUNCATE, IORING_OP_WRITE, Ring


def test_truncation(cluster, is_control):
    ring = Ring()
    if ring.run_request(IORING_OP_FTRUNCATE, os.memfd_create("probe"), 0) == -errno.EINVAL:
        print("this kernel has no IORING_OP_FTRUNCATE")
        return None
    first, second = cluster.start_hosts(2)
    # This submission makes each write below ambiguous.
    append_ring = Ring()
    append_ring.run_request(IORING_OP_WRITE, os.memfd_create("log"), 0, b"x", os.RWF_APPEND)
    for name in range(5):
        write_file(f"{second}/{name}", b"0000")
        descriptor = os.open(f"{first}/{name}", os.O_WRONLY | os.O_DIRECT)
        os.pwrite(os.open(f"{second}/{name}", os.O_WRONLY), b"1111", 4)
        os.fstat(descriptor)
        if not is_control:
            ring.run_request(IORING_OP_WRITE, descriptor, 4, b"22")  # EAGAIN, at a former size.
        result = ring.run_with_retry(IORING_OP_FTRUNCATE, descriptor, 2)
        content = read_file(f"{second}/{name}")
        if (result, content) != (0, b"00"):
            return f"the truncation to 2 bytes returned {result}, and the content is {content}"


run_test(test_truncation)
