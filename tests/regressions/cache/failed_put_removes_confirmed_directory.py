#!/usr/bin/env python3
"""A directory whose MKCOL has succeeded exists until somebody removes it.

On a pool without free data blocks, one host's PUT into a new directory gets 507, while another host
gets a MKCOL of that directory. Expected: each directory exists after a successful MKCOL.
With --control, the pool has space, so the PUT succeeds.
"""
import http.client
import os
import time

from harness.files import KIB
from harness.listener_cluster import ListenerCluster, run_test
from cache_steps import fill_pool

ROUND_COUNT = 100


def test(binary, is_control):
    with ListenerCluster(binary, size="64M", is_remote=True) as cluster:
        put_host, other_host = cluster.start_host(), cluster.start_host()
        tree = cluster.create_tree(f"{other_host.path}/cache")
        if not is_control:
            fill_pool(f"{put_host.path}/filler")
        lost_statuses = []
        for index in range(ROUND_COUNT):
            connection = http.client.HTTPConnection("127.0.0.1", put_host.port, timeout=30)
            connection.request("PUT", f"/cache/{index}/object", bytes(64 * KIB))
            deadline = time.monotonic() + 0.1
            while not os.path.exists(f"{tree}/{index}") and time.monotonic() < deadline:
                pass
            status = other_host.send_request("MKCOL", f"/cache/{index}")[0]
            connection.getresponse().read()
            connection.close()
            # RFC 4918 prescribes 405 for a directory that exists.
            if status in (200, 201, 405) and not os.path.isdir(f"{tree}/{index}"):
                lost_statuses.append(status)
        if not lost_statuses:
            return []
        return [
            f"{len(lost_statuses)} of {ROUND_COUNT} directories are missing after MKCOL gave "
            f"{sorted(set(lost_statuses))}"
        ]


run_test(test)
