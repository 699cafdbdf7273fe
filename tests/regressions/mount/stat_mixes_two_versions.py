#!/usr/bin/env python3
"""fstat() returns the size and the change time of one version of a file, while two hosts truncate
it. With --control, the hosts that call fstat() do not truncate.
"""
import json
import os
import random
import time

from harness.files import read_file, write_file
from harness.mount_cluster import run_test
from harness.verdict import SetupError


def change_size(path):
    random.seed()
    descriptor = os.open(path, os.O_WRONLY)
    while True:
        os.ftruncate(descriptor, random.randrange(1, 1 << 20))
        time.sleep(random.random() * 0.002)


def record_status(path, log_path):
    random.seed()
    descriptor, results, deadline = os.open(path, os.O_RDONLY), set(), time.monotonic() + 15
    while time.monotonic() < deadline:
        status = os.fstat(descriptor)
        results.add((status.st_ctime_ns, status.st_size))
        time.sleep(random.random() * 0.0005)
    write_file(log_path, json.dumps(list(results)).encode())


def test(cluster, is_control):
    paths = [f"{host}/file" for host in cluster.start_hosts(4)]
    write_file(paths[0], b"")
    for path in paths[2:] if is_control else paths[:2]:
        cluster.start_child(change_size, path)
    log_paths = [f"{cluster.directory}/results{index}" for index in range(4)]
    readers = [
        cluster.start_child(record_status, paths[index % 2], log_path)
        for index, log_path in enumerate(log_paths)
    ]
    if any([cluster.wait_for_child(reader) for reader in readers]):
        raise SetupError("a reader has failed")
    sizes = {}
    for log_path in log_paths:
        for change_time, size in json.loads(read_file(log_path)):
            sizes.setdefault(change_time, set()).add(size)
    if mixed_count := sum(len(values) > 1 for values in sizes.values()):
        return f"{mixed_count} of {len(sizes)} change times have several sizes"
    return None


run_test(test)
