#!/usr/bin/env python3
"""One host has an empty file open. The other writes its second block. A process that the daemon may
not trace appends on the first host with RWF_APPEND, and the other then writes the first block. The
appended record must be at the end of the file. The call is repeated after EAGAIN.
untraceable_steps.py describes the users and the options.
"""
import functools
import os

from harness.files import read_file
from harness.listener_cluster import run_test
from harness.system_calls import get_outcome
from harness.waiting import wait_until
from untraceable_steps import check_cases

BLOCK_SIZE, RECORD = 4096, b"appended record"


def read_appended_bytes(first, second):
    appender = os.open(first, os.O_WRONLY | os.O_CREAT, 0o644)
    writer = os.open(second, os.O_WRONLY)
    os.pwrite(writer, b"b" * BLOCK_SIZE, BLOCK_SIZE)
    append_record = functools.partial(os.pwritev, appender, [RECORD], 0, os.RWF_APPEND)
    if not wait_until(lambda: get_outcome(append_record) != "EAGAIN", 10):
        return "EAGAIN for 10 s"
    os.pwrite(writer, b"a" * BLOCK_SIZE, 0)
    return read_file(second)[2 * BLOCK_SIZE:]


run_test(functools.partial(check_cases, [(read_appended_bytes, RECORD)]))
