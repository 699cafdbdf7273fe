#!/usr/bin/env python3
"""Two hosts map 40 files of one page. Each stores into its own 20, and calls madvise(MADV_WILLNEED)
on the other 20 before it loads them. Expected: both finish. With --control, madvise is left out.
A forced unmount ends the deadlock.
"""
import ctypes
import mmap
import os
import signal

from harness.files import write_file
from harness.mount_cluster import run_test
from harness.verdict import SetupError
from harness.waiting import wait_or_fail
from handover_steps import map_file, wait_for_exit

FILE_COUNT = 40


def test_prefetch(cluster, is_control):
    hosts = cluster.start_hosts(2)
    for index in range(FILE_COUNT):
        write_file(f"{hosts[0]}/{index}", bytes(4096))
    is_ready = mmap.mmap(-1, 2)

    def exchange_pages(host_index):
        mappings = [map_file(f"{hosts[host_index]}/{index}") for index in range(FILE_COUNT)]
        for mapping in mappings[host_index::2]:
            mapping[0] = 1
        is_ready[host_index] = 1
        wait_or_fail(lambda: is_ready[1 - host_index], 20, "the stores of the other host")
        for mapping in [] if is_control else mappings[1 - host_index:: 2]:
            mapping.madvise(mmap.MADV_WILLNEED)
        return int(not all(mapping[0] for mapping in mappings[1 - host_index:: 2]))

    pids = [cluster.start_child(exchange_pages, index) for index in range(2)]
    statuses = [wait_for_exit(cluster, pid, 35) for pid in pids]
    if statuses == [None, None]:
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        statuses = [wait_for_exit(cluster, pid, 3) for pid in pids]
        for host in hosts:
            ctypes.CDLL(None).umount2(host.encode(), 1)  # MNT_FORCE
        return f"both hosts are blocked after 70 s; exit statuses after SIGKILL: {statuses}"
    if 99 in statuses:
        raise SetupError(f"exit statuses: {statuses}")
    if statuses != [0, 0]:
        return f"no deadlock, but the exit statuses are {statuses}"


run_test(test_prefetch)
