#!/usr/bin/env python3
"""One process appends numbered records, and another one empties the file by an open with O_TRUNC.

The file always has consecutive records, with all those begun since that open. The appender is
outside the daemon's PID namespace. With --control, truncate() empties the file.
"""
import itertools
import mmap
import os
import time

from harness.files import write_file
from harness.load_cluster import run_test
from harness.waiting import wait_or_fail
from pid_namespace_steps import start_hosts

RECORD_COUNT, READ_SIZE = 4, 1 << 19


def format_record(number):
    return b"%015d\n" % number


def test(cluster, is_control):
    first, second = start_hosts(cluster, False)
    path = f"{first}/log"
    write_file(path, b"")
    confirmed = memoryview(mmap.mmap(-1, 8)).cast("Q")

    def append_records():
        descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
        for number in itertools.count(1):
            os.write(descriptor, format_record(number))
            confirmed[0] = number

    cluster.start_child(append_records)
    reader = os.open(f"{second}/log", os.O_RDONLY)
    deadline = time.monotonic() + 10
    while time.monotonic() < deadline:
        if is_control:
            os.truncate(path, 0)
        else:
            os.close(os.open(path, os.O_WRONLY | os.O_TRUNC))
        start = confirmed[0] + 2  # The next record may have been begun.
        for _ in range(100):
            if confirmed[0] < start + RECORD_COUNT:
                time.sleep(0.0001)
        wait_or_fail(
            lambda: confirmed[0] >= start + RECORD_COUNT, 60, "further records", interval=0.02
        )
        records = os.pread(reader, READ_SIZE, 0).splitlines(keepends=True)
        numbers = [int(record.lstrip(b"\0") or 0) for record in records]
        expected = list(map(format_record, range(numbers[0], numbers[0] + len(records))))
        if records != expected or numbers[0] > start or len(records) < RECORD_COUNT:
            return f"the records from {start} on were confirmed, but the file has {numbers[:12]}"
    return None


run_test(test)
