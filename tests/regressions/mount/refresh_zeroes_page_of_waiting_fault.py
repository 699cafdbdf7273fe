#!/usr/bin/env python3
"""A fixed order of events for mapped_header_zeroes_appended_records.py. A store of host B waits for
the mapping lock. Host C appends, B refreshes the size, C appends again, and B writes at offset
8192. Expected: both appends stay. A pause of the holder only extends the wait. With --control, B's
write is left out.
"""
import os
import time

from harness.files import read_file, write_file
from harness.mount_cluster import run_test
from harness.system_calls import get_errno_name
from handover_steps import map_file, start_lock_holder, wait_for_exit


def test_refresh(cluster, is_control):
    first, second, third = cluster.start_hosts(3)
    write_file(f"{third}/file", b"header..")
    start_lock_holder(cluster, f"{first}/file")
    descriptor = os.open(f"{second}/file", os.O_WRONLY)
    appender = os.open(f"{third}/file", os.O_WRONLY | os.O_APPEND)

    def store_header():
        mapping = map_file(f"{second}/file")
        mapping[1] = 2
        print(f"error of msync: {get_errno_name(mapping.flush)}")

    cluster.pause_host(0)
    pids = [cluster.start_child(store_header)]
    time.sleep(1)
    os.write(appender, b"record-1")
    time.sleep(3)
    os.write(appender, b"record-2")
    if not is_control:
        pids.append(cluster.start_child(os.pwrite, descriptor, b"x", 8192))
    time.sleep(1)
    if cluster.arguments.verbose:
        for thread_id in os.listdir(f"/proc/{cluster.daemons[1].pid}/task"):
            if b"folio" in (stack := read_file(f"/proc/{thread_id}/stack")):
                print(stack.decode())
    cluster.resume_host(0)
    print(f"exit statuses: {[wait_for_exit(cluster, pid, 20) for pid in pids]}")
    if (content := read_file(f"{third}/file")[8:24]) != b"record-1record-2":
        return f"the confirmed appends have become {content}"


run_test(test_refresh)
