#!/usr/bin/env python3
"""The daemons are not root, and the FUSE control file system is not mounted. Two hosts map 80 files
of one page. Each stores into its own 40, and calls madvise(MADV_WILLNEED) on the others before it
loads them. Expected: both finish. With --control, madvise is left out.
"""
import mmap
import os
import signal

from harness.access_cluster import AccessCluster
from harness.files import write_file
from harness.listener_cluster import run_test
from harness.system_calls import check_call_result, libc
from harness.users import switch_user
from harness.waiting import wait_until

DAEMON_ID, FILE_COUNT, MNT_FORCE = 65534, 80, 1


def test_prefetch(binary, is_control):
    with AccessCluster(binary) as cluster:
        cluster.use_daemon_user(DAEMON_ID)
        check_call_result(libc.mount(b"tmpfs", b"/sys/fs/fuse/connections", b"tmpfs", 0, None))
        paths = [cluster.start_host(has_listener=False).path for _ in range(2)]
        cluster.daemon_uid = None
        root_path = cluster.start_host(has_listener=False).path
        for index in range(FILE_COUNT):
            write_file(f"{root_path}/{index}", bytes(4096), 0o666)
        is_ready, load_counts = mmap.mmap(-1, 2), mmap.mmap(-1, 2)

        def exchange_pages(host_index):
            mappings = [
                mmap.mmap(os.open(f"{paths[host_index]}/{index}", os.O_RDWR), 0)
                for index in range(FILE_COUNT)
            ]
            for mapping in mappings[host_index::2]:
                mapping[0] = 1
            is_ready[host_index] = 1
            wait_until(lambda: is_ready[1 - host_index], 40, 0)
            for mapping in [] if is_control else mappings[1 - host_index:: 2]:
                mapping.madvise(mmap.MADV_WILLNEED)
            for mapping in mappings[1 - host_index:: 2]:
                load_counts[host_index] += mapping[0]

        pids = []
        for host_index in range(2):
            if (pid := os.fork()) == 0:
                try:
                    switch_user(DAEMON_ID)
                    exchange_pages(host_index)
                finally:
                    os._exit(0)
            pids.append(pid)
        has_finished = wait_until(lambda: sum(load_counts[:]) == FILE_COUNT, 70)
        counts = list(load_counts[:])
        for path, pid in zip(paths, pids):
            if not has_finished:
                os.kill(pid, signal.SIGKILL)
                libc.umount2(path.encode(), MNT_FORCE)
            os.waitpid(pid, 0)
        return [] if has_finished else [f"after 70 s, the hosts have loaded {counts} stores"]


run_test(test_prefetch)
