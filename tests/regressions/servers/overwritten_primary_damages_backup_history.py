#!/usr/bin/env python3
"""P6, rule 15 of docs/internals/replication.md: one overwritten replica file stops no mount.

A host writes 1 MiB files to a ring of three machines. The first page of one primary's file is
overwritten with its earlier content, which is how every in-place restore begins. That is repeated
up to 40 times, each time after every member is redundant again. Expected: no write fails, and a new
mount succeeds. With --control, the server is killed before each overwrite, and started after it.
"""
import os
import signal
import sys
import threading
import time

from harness.files import list_partition_paths, try_read_file, write_file
from harness.network_cluster import run_test
from harness.processes import run_checked
from harness.waiting import wait_until

MACHINES = ["a", "b", "c"]
# Waits up to 0.1 s for a change of the batch history, so that the overwrite coincides with a batch.
OVERWRITE_PROGRAM = """
import mmap, os, sys, time
page, old_page = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 4096), bytes.fromhex(sys.argv[2])
history, deadline = page[2112:], time.monotonic() + 0.1
while page[2112:] == history and time.monotonic() < deadline:
    pass
page[:] = old_page
"""


def test(network, is_control):
    url = network.start_ring(MACHINES)
    path = network.mount_pool("host", url, "--reconnect-timeout", "5s")
    network.stop_server("b")
    old_page = try_read_file(network.get_pool_path("b"))[:4096]
    network.start_ring_server("b", MACHINES)
    assert network.wait_for_redundancy(url)
    errors, stop_event, content = [], threading.Event(), os.urandom(1 << 20)

    def write_files(file_path):
        try:
            while not stop_event.is_set():
                write_file(file_path, content)
        except OSError as error:
            errors.append(error)

    writers = [
        threading.Thread(target=write_files, args=(file_path,), daemon=True)
        for file_path in list_partition_paths(path, 4)  # The fourth shares a partition.
    ]
    for writer in writers:
        writer.start()
    deadline, overwrite_count = time.monotonic() + 80, 0
    while overwrite_count < 40 and not errors and time.monotonic() < deadline:
        time.sleep(0.1)
        if is_control:
            network.stop_server("b", signal.SIGKILL)
        run_checked(
            sys.executable, "-c", OVERWRITE_PROGRAM, network.get_pool_path("b"), old_page.hex()
        )
        if is_control:
            network.start_ring_server("b", MACHINES)
        overwrite_count += 1
        time.sleep(0.3)
        wait_until(lambda: errors or network.wait_for_redundancy(url, 0.5), 10)
    stop_event.set()
    for writer in writers:
        writer.join(10)
    is_mountable = network.try_mount("new", url) is not None
    if errors or not is_mountable:
        return (
            f"after overwrite {overwrite_count}, writes give"
            f" {[error.strerror for error in errors[:1]]}, and a new mount"
            f" {'succeeds' if is_mountable else 'fails: ' + network.read_log('new', 1).strip()}"
        )


run_test(test)
