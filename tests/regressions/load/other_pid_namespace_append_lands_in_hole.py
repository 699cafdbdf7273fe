#!/usr/bin/env python3
"""Host A has an empty file open. Host B writes its second block. A caller outside the daemon's PID
namespace appends on A with RWF_APPEND, and B then writes the first block. The appended record must
be at the end of the file. The call is repeated after EAGAIN. With --control, the caller is in the
daemon's PID namespace.
"""
import os

from harness.files import read_file
from harness.load_cluster import run_test
from harness.waiting import wait_or_fail
from pid_namespace_steps import start_hosts

BLOCK_SIZE, ROUND_COUNT, RECORD = 4096, 10, b"appended record"


def try_append(descriptor):
    try:
        return os.pwritev(descriptor, [RECORD], 0, os.RWF_APPEND) == len(RECORD)
    except BlockingIOError:
        return False


def test_append(cluster, is_control):
    first, second = start_hosts(cluster, is_control)
    lost_count = 0
    for index in range(ROUND_COUNT):
        appender = os.open(f"{first}/{index}", os.O_WRONLY | os.O_CREAT, 0o644)
        writer = os.open(f"{second}/{index}", os.O_WRONLY)
        os.pwrite(writer, b"b" * BLOCK_SIZE, BLOCK_SIZE)
        wait_or_fail(lambda: try_append(appender), 20, "successful append", interval=0.02)
        os.pwrite(writer, b"a" * BLOCK_SIZE, 0)
        expected = b"a" * BLOCK_SIZE + b"b" * BLOCK_SIZE + RECORD
        lost_count += read_file(f"{second}/{index}") != expected
    if lost_count:
        return f"{lost_count} of {ROUND_COUNT} confirmed appends are missing from their files"


run_test(test_append)
