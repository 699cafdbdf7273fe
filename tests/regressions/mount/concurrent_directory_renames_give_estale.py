#!/usr/bin/env python3
"""Neither stat() nor rename() of a directory gives ESTALE or ELOOP while other processes of the
same host and of others move directories. No directory is ever removed.

With --control all processes use one host.
"""
import collections
import multiprocessing
import os
import random
import time

from harness.mount_cluster import run_test
from harness.system_calls import get_errno_name

NAMES = "abcd"
PROCESSES_PER_HOST = 3


def test(cluster, is_control):
    hosts = cluster.start_hosts(1 if is_control else 3)
    for name in NAMES:
        os.mkdir(f"{hosts[0]}/{name}")
    # The index of each directory's parent, as of the latest rename that has returned.
    parents = multiprocessing.RawArray("b", [-1] * len(NAMES))
    results = multiprocessing.SimpleQueue()

    def get_path(index):
        path = ""
        while index >= 0 and NAMES[index] not in path:
            path, index = f"/{NAMES[index]}{path}", parents[index]
        return path

    def move_directories(host, seed):
        generator, deadline = random.Random(seed), time.monotonic() + 10
        counts = collections.Counter()
        while time.monotonic() < deadline:
            index, parent = generator.randrange(len(NAMES)), generator.randrange(-1, len(NAMES))
            source, parent_path = get_path(index), get_path(parent)
            counts[f"stat {get_errno_name(os.stat, host + parent_path)}"] += 1
            if NAMES[index] in parent_path or parent == parents[index]:
                continue
            error = get_errno_name(os.rename, host + source, f"{host}{parent_path}/{NAMES[index]}")
            counts[f"rename {error}"] += 1
            if not error:
                parents[index] = parent
            elif generator.random() < 0.05:
                for path, names, _ in os.walk(host):
                    for name in names:
                        parents[NAMES.index(name)] = NAMES.find(os.path.basename(path))
        results.put(counts)

    child_ids = [
        cluster.start_child(move_directories, hosts[seed % len(hosts)], seed)
        for seed in range(3 * PROCESSES_PER_HOST)
    ]
    counts = sum((results.get() for _ in child_ids), collections.Counter())
    for child_id in child_ids:
        cluster.wait_for_child(child_id)
    print(dict(sorted(counts.items())))
    failures = [outcome for outcome in counts if outcome.endswith(("ESTALE", "ELOOP"))]
    return f"these outcomes occurred: {failures}" if failures else None


run_test(test)
