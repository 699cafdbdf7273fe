#!/usr/bin/env python3
"""On a full pool, racing uploads of one blob all succeed, and evict only for one copy.

24 clients upload the same 20 MiB blob, which is 4% of the pool, in lockstep. The tree has a budget
of 100%. The clients use one host, and then eight. In the second case, one more client sends a body
with wrong last parts ahead of the others. Expected: every correct upload gets 201, the blob is
stored, and three quarters of the older entries remain.
"""
import collections
import hashlib
import os
import threading
from concurrent.futures import ThreadPoolExecutor

from harness.files import KIB, MIB
from harness.listener_cluster import ListenerCluster, run_test
from harness.verdict import SetupError

CLIENT_COUNT = 24
PART_COUNT = 20
PART_SIZE = MIB


def fill_cache(host):
    content = os.urandom(256 * KIB)
    for index in range(1700):
        status, _ = host.send_request("PUT", f"/cache/old/{index}", content)
        if status != 201:
            raise SetupError(f"PUT of entry {index} returned status {status}")


def check_race(binary, host_count, has_wrong_body):
    with ListenerCluster(binary, "512M") as cluster:
        hosts = [cluster.start_host() for _ in range(host_count)]
        cluster.create_tree(f"{hosts[0].path}/cache", "--max-size", "100%")
        fill_cache(hosts[0])
        initial_count = len(os.listdir(f"{hosts[0].path}/cache/old"))
        parts = [os.urandom(PART_SIZE) for _ in range(PART_COUNT)]
        blob = b"".join(parts)
        path = f"/cache/cas/{hashlib.sha256(blob).hexdigest()}"
        barrier = threading.Barrier(CLIENT_COUNT + has_wrong_body, timeout=60)

        def generate_parts():
            for part in parts:
                barrier.wait()
                yield part

        def generate_wrong_parts():
            yield blob[:15 * PART_SIZE] + bytes(4 * PART_SIZE)
            for _ in parts:
                barrier.wait()
            yield bytes(PART_SIZE)

        def upload_blob(index, body):
            headers = {"Content-Length": str(len(blob))}
            return hosts[index % host_count].send_request("PUT", path, body, headers, 60)[0]

        bodies = [generate_wrong_parts()] if has_wrong_body else []
        bodies += [generate_parts() for _ in range(CLIENT_COUNT)]
        with ThreadPoolExecutor(len(bodies)) as executor:
            statuses = list(executor.map(upload_blob, range(len(bodies)), bodies))
        count = len(os.listdir(f"{hosts[0].path}/cache/old"))
        summary = (f"{host_count} hosts: statuses {dict(collections.Counter(statuses))}, "
                   f"{count} of {initial_count} older entries remain")
        print(summary)
        is_correct = (statuses == [400] * has_wrong_body + [201] * CLIENT_COUNT
                      and hosts[0].send_request("GET", path) == (200, blob)
                      and count >= 0.75 * initial_count)
        return [] if is_correct else [summary]


def test(binary, _):
    return check_race(binary, 1, False) + check_race(binary, 8, True)


run_test(test)
