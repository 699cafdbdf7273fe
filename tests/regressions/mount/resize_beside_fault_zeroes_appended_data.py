#!/usr/bin/env python3
"""During the first fault on a file, this host extends it or punches a hole, and another host writes
into that range before the call returns. The write must stay (P1). With --control, the store comes
first.
"""
import ctypes
import os

from harness.files import read_file, write_file
from harness.mount_cluster import run_test
from delayed_read_steps import DelayedStore, start_blocked_call

PUNCH_HOLE = 3


def punch_hole(descriptor):
    return ctypes.CDLL(None).fallocate(descriptor, PUNCH_HOLE, ctypes.c_long(8), ctypes.c_long(8))


# Each has the initial content, and leaves zeros from offset 8 to 16.
CALLS = {
    "fallocate": (b"header..", lambda descriptor: os.posix_fallocate(descriptor, 0, 16)),
    "ftruncate": (b"header..", lambda descriptor: os.ftruncate(descriptor, 16)),
    "punch": (b"header..punched.", punch_hole),
}


def run_with_low_priority(call, descriptor):
    os.nice(19)
    return call(descriptor)


def test_resize(cluster, is_control):
    first, second = cluster.start_hosts(2)
    # The store then usually runs before the call continues.
    os.sched_setaffinity(0, [ctypes.CDLL(None).sched_getcpu()])
    for index, name in enumerate(list(CALLS) * 3):
        (content, call), path = CALLS[name], f"{second}/{index}"
        write_file(path, content)
        descriptor = os.open(f"{first}/{index}", os.O_WRONLY)
        store = DelayedStore(cluster, f"{first}/{index}")
        if is_control:
            store.finish_store()
        pid = start_blocked_call(cluster, b"folio", run_with_low_priority, call, descriptor)
        if is_control:
            cluster.wait_for_child(pid)
        os.pwrite(os.open(path, os.O_WRONLY), b"record-1", 8)
        if not is_control:
            store.finish_store()
            cluster.wait_for_child(pid)
        if (content := read_file(path)) != b"Header..record-1":
            return f"after {name} in round {index}, the file has {content}"


run_test(test_resize)
