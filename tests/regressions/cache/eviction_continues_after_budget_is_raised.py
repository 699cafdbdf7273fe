#!/usr/bin/env python3
"""Eviction stops once a tree is within its budget again.

A tree has 50,000 entries of one block, about 200 MiB. An operator sets a budget of 5 MiB by
mistake, and corrects it to 500 MiB on another host, while the first host is paused. Expected: after
that host resumes, it removes at most the few entries whose removal was in flight (here up to
1,000). With --control, the correction is `--max-size none`. With --no-pause, no host is paused.
"""
import http.client
import os
import signal
import sys
import time

from harness.listener_cluster import ListenerCluster, run_test
from harness.verdict import SetupError
from harness.waiting import wait_until

ENTRY_COUNT = 50_000


def test(binary, is_control):
    with ListenerCluster(binary, "1G") as cluster:
        host, other_host = cluster.start_host(), cluster.start_host()
        tree = cluster.create_tree(f"{other_host.path}/cache", "--max-size", "500M")
        connection = http.client.HTTPConnection("127.0.0.1", other_host.port, timeout=30)
        for index in range(ENTRY_COUNT):
            connection.request("PUT", f"/cache/{index % 16}/{index}", b"x")
            connection.getresponse().read()
        time.sleep(3)

        def count_entries():
            return sum(len(os.listdir(f"{tree}/{index}")) for index in range(16))

        cluster.create_tree(f"{host.path}/cache", "--max-size", "5M")
        wait_until(lambda: len(os.listdir(f"{tree}/0")) < ENTRY_COUNT // 16, 10, 0.002)
        if "--no-pause" not in sys.argv:
            host.process.send_signal(signal.SIGSTOP)
        cluster.create_tree(tree, "--max-size", "none" if is_control else "500M")
        entry_count = count_entries()
        host.process.send_signal(signal.SIGCONT)
        time.sleep(6)
        removed_count = entry_count - count_entries()
        print(f"{entry_count} entries after the correction, {removed_count} removed later")
        if entry_count < 10_000:
            raise SetupError("the eviction ended before the correction")
        if removed_count <= 1000:
            return []
        return [
            f"{removed_count} of {entry_count} entries were evicted from a tree within its budget"
        ]


run_test(test)
