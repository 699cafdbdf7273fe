#!/usr/bin/env python3
"""A flood outside all trees leaves a tree its protected share, also if several hosts write.

Two trees have a budget, so each has a protected share of a quarter of the pool. One holds entries
in 80% of the pool. 16 writers on 4 hosts then append to files outside the trees until ENOSPC.
Expected: the tree keeps about its share, here at least 70% of it, in each of 3 trials. With
--control, there is one writer.
"""
import http.client
import threading
import time

from harness.files import KIB
from harness.listener_cluster import ListenerCluster, run_test
from harness.verdict import SetupError
from cache_steps import fill_pool, measure_directory

ENTRY_SIZE = 256 * KIB


def measure_kept_share(binary, host_count, writer_count):
    with ListenerCluster(binary, "1G") as cluster:
        hosts = [cluster.start_host() for _ in range(host_count)]
        tree = cluster.create_tree(f"{hosts[0].path}/first", "--max-size", "100%")
        cluster.create_tree(f"{hosts[0].path}/second", "--max-size", "100%")
        capacity = cluster.get_status()["cache_trees"][0]["max_size"]
        connection = http.client.HTTPConnection("127.0.0.1", hosts[0].port, timeout=30)
        for index in range(int(0.8 * capacity) // ENTRY_SIZE):
            connection.request("PUT", f"/first/{index % 8}/{index}", b"x" * ENTRY_SIZE)
            response = connection.getresponse()
            if response.read() or response.status != 201:
                raise SetupError(f"PUT gives {response.status}")
        time.sleep(2)
        writers = [
            threading.Thread(target=fill_pool, args=(f"{host.path}/scratch{index}",))
            for index, host in enumerate(hosts * (writer_count // host_count))
        ]
        for writer in writers:
            writer.start()
        for writer in writers:
            writer.join()
        time.sleep(3)
        return measure_directory(tree)[1] / capacity


def test(binary, is_control):
    for _ in range(3):
        share = measure_kept_share(binary, *((1, 1) if is_control else (4, 16)))
        print(f"the tree keeps {share:.1%} of the pool")
        if share < 0.175:
            return [f"a tree with a protected share of 25% keeps {share:.1%}"]
    return []


run_test(test)
