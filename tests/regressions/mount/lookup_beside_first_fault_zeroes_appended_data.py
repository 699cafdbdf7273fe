#!/usr/bin/env python3
"""During the first fault on a file, another host appends a record, this host looks the file up, the
other appends again, and this one writes to a later page. Both records must stay (P1). With
--control, the lookup is that of the directory.
"""
import os

from delayed_read_harness import DelayedStore
from handover_harness import wait_for_exit
from posix_harness import read_file, run_test, write_file


def look_up_path(path):
    os.open(path, os.O_PATH)


def test_lookup(cluster, is_control):
    first, second = cluster.start_hosts(2)
    for index in range(10):
        write_file(f"{second}/{index}", b"header..")
        descriptor = os.open(f"{first}/{index}", os.O_WRONLY)
        appender = os.open(f"{second}/{index}", os.O_WRONLY | os.O_APPEND)
        store = DelayedStore(cluster, f"{first}/{index}")
        os.write(appender, b"record-1")
        pid = cluster.start_child(look_up_path, first if is_control else f"{first}/{index}")
        status = wait_for_exit(cluster, pid, 0.1)
        os.write(appender, b"record-2")
        os.pwrite(descriptor, b"x", 8192)
        store.finish_store()
        if status is None:
            cluster.wait_for_child(pid)
        if (content := read_file(f"{second}/{index}")[:24]) != b"Header..record-1record-2":
            return f"in round {index}, the file has {content}"


run_test(test_lookup)
