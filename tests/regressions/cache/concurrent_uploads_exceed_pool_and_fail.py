#!/usr/bin/env python3
"""Concurrent uploads that together exceed the pool must all succeed, if each fits into its tree.

The tree has a budget of 100% of a full pool of 128 MiB. Twelve clients of three hosts upload
16 MiB each, in lockstep. With --control, they upload one after another.
"""
import collections
import os
import threading
from concurrent.futures import ThreadPoolExecutor

from harness.files import KIB, MIB
from harness.listener_cluster import ListenerCluster, run_test
from harness.verdict import SetupError

HOST_COUNT = 3
CLIENT_COUNT = 12
PART_COUNT = 16


def test_uploads(binary, is_control):
    with ListenerCluster(binary, "128M", is_remote=True) as cluster:
        hosts = [cluster.start_host() for _ in range(HOST_COUNT)]
        cluster.create_tree(f"{hosts[0].path}/cache", "--max-size", "100%")
        for index in range(440):
            status, _ = hosts[0].send_request("PUT", f"/cache/old/{index}", bytes(256 * KIB))
            if status != 201:
                raise SetupError(f"PUT of entry {index} returned status {status}")
        thread_count = 1 if is_control else CLIENT_COUNT
        barrier = threading.Barrier(thread_count, timeout=60)
        blobs = [os.urandom(PART_COUNT * MIB) for _ in range(CLIENT_COUNT)]

        def generate_parts(blob):
            for offset in range(0, len(blob), MIB):
                barrier.wait()
                yield blob[offset:offset + MIB]

        def upload_blob(index):
            headers = {"Content-Length": str(len(blobs[index]))}
            parts = generate_parts(blobs[index])
            host = hosts[index % HOST_COUNT]
            return host.send_request("PUT", f"/cache/{index}", parts, headers, 60)[0]

        with ThreadPoolExecutor(thread_count) as executor:
            statuses = collections.Counter(executor.map(upload_blob, range(CLIENT_COUNT)))
        if set(statuses) != {201}:
            return [f"the uploads gave the statuses {dict(statuses)}"]
        replies = [hosts[0].send_request("GET", f"/cache/{index}") for index in range(CLIENT_COUNT)]
        hits = [body == blob for (status, body), blob in zip(replies, blobs) if status == 200]
        print(f"{len(hits)} of {CLIENT_COUNT} objects remain")
        return [] if hits and all(hits) else [f"the remaining objects match: {hits}"]


run_test(test_uploads)
