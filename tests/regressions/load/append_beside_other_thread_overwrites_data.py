#!/usr/bin/env python3
"""A write() through an O_APPEND descriptor never overwrites the append of another host.

A second thread of the writer switches the descriptor between two O_APPEND files with dup2(), as a
log rotation does. With --buffer, another process instead updates a counter inside the buffer that
is being appended. With --control neither happens. The appends of the two hosts are sequential. A
process on the writer's host calls stat(), as `tail -F` does.
"""
import mmap
import os
import sys
import threading
import time

from harness.files import read_file
from harness.load_cluster import run_test

APPEND_COUNT, RECORD_SIZE = 4000, 100


def test(cluster, is_control):
    cluster.create_pool()
    first, second = cluster.start_host(), cluster.start_host()
    flags = os.O_WRONLY | os.O_CREAT | os.O_APPEND
    local_logs, remote_logs = (
        [os.open(f"{host}/log{index}", flags) for index in range(2)] for host in (first, second)
    )
    descriptor, record, stop_event = (
        os.dup(local_logs[0]),
        mmap.mmap(-1, RECORD_SIZE),
        threading.Event(),
    )
    record[:] = b"A" * RECORD_SIZE

    def rotate_logs():
        while not stop_event.wait(0.001):
            local_logs.reverse()
            os.dup2(local_logs[0], descriptor)

    def update_counter():
        for count in range(10**8):
            record[:8] = b"%08d" % count
            time.sleep(0.001)

    def poll_status():
        while True:
            os.stat(f"{first}/log0")
            os.stat(f"{first}/log1")

    cluster.start_child(poll_status)
    if not is_control and "--buffer" in sys.argv:
        cluster.start_child(update_counter)
    elif not is_control:
        threading.Thread(target=rotate_logs, daemon=True).start()
    confirmed_size = 0
    for _ in range(APPEND_COUNT):
        confirmed_size += sum(os.write(log, b"B" * RECORD_SIZE) for log in remote_logs)
        os.write(descriptor, record)
    stop_event.set()
    lost_size = confirmed_size - sum(
        read_file(f"{second}/log{index}").count(b"B") for index in range(2)
    )
    return (
        f"{lost_size // RECORD_SIZE} of {confirmed_size // RECORD_SIZE} confirmed records of the"
        " other host were overwritten"
        if lost_size
        else None
    )


run_test(test)
