#!/usr/bin/env python3
"""An append that the kernel splits may interleave with those of another host, but overwrites
nothing.

One host appends 1,024 buffers of 10 bytes with pwritev2(RWF_APPEND), beside a process that calls
stat(). With --large it appends one buffer of 3 MB. With --control it uses O_APPEND. The pool is
remote unless --mapped is given.
"""
import mmap
import os
import sys
import time

from harness.files import read_file, write_file
from harness.load_cluster import run_test


def test(cluster, is_control):
    cluster.create_pool(is_remote="--mapped" not in sys.argv)
    first, second = cluster.start_host(), cluster.start_host()
    should_stop, small_size = (memoryview(mmap.mmap(-1, 8)).cast("Q") for _ in range(2))
    buffers, append_count = (
        ([b"L" * 3000000], 15) if "--large" in sys.argv else ([b"L" * 10] * 1024, 200)
    )

    def append_small_records():
        descriptor = os.open(f"{second}/log", os.O_WRONLY | os.O_APPEND)
        while not should_stop[0]:
            small_size[0] += os.write(descriptor, b"s" * 100)

    def poll_status():
        while not should_stop[0]:
            os.stat(f"{first}/log")

    deadline, round_count = time.monotonic() + 40, 0
    while time.monotonic() < deadline:
        write_file(f"{first}/log", b"")
        should_stop[0] = small_size[0] = 0
        children = [cluster.start_child(append_small_records), cluster.start_child(poll_status)]
        descriptor = os.open(f"{first}/log", os.O_WRONLY | os.O_APPEND * is_control)
        large_size = sum(
            os.pwritev(descriptor, buffers, 0, 0 if is_control else os.RWF_APPEND)
            for _ in range(append_count)
        )
        os.close(descriptor)
        should_stop[0], round_count = 1, round_count + 1
        if any([cluster.wait_for_child(child) for child in children]):
            raise RuntimeError("a child process has failed")
        content = read_file(f"{second}/log")
        actual, expected = (content.count(b"L"), content.count(b"s"), content.count(0)), (
            large_size,
            small_size[0],
            0,
        )
        if actual != expected:
            return (
                f"round {round_count}: the byte counts of host 0, host 1 and zeros are {actual},"
                f" but {expected} were confirmed"
            )
    return None


run_test(test)
