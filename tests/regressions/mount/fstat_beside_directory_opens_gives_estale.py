#!/usr/bin/env python3
"""fstat() of a directory that another host has moved must succeed, and refresh `..` (P2).

Meanwhile many threads of the same remote host each open an unrelated deep directory that the other
host has open. No directory is renamed during a call. With --control, the other host has none open.
"""
import collections
import concurrent.futures
import os

from harness.mount_cluster import run_test
from harness.system_calls import get_errno_name

DIRECTORY_COUNT, DEPTH = 256, 96


def test_fstat(cluster, is_control):
    (remote,) = cluster.start_hosts(1)
    cluster.url = cluster.pool
    mapped = cluster.add_host()
    parent = "/d" * DEPTH
    os.makedirs(mapped + parent)
    remote_parent, mapped_parent = (os.open(host + parent, os.O_PATH) for host in (remote, mapped))
    names = [str(index) for index in range(DIRECTORY_COUNT)]
    for name in names:
        os.mkdir(name, dir_fd=mapped_parent)
        if not is_control:
            os.open(name, os.O_RDONLY, dir_fd=mapped_parent)
    for path in ("a/moved", "a/child_of_a", "b/child_of_b"):
        os.makedirs(f"{mapped}/{path}")
    moved_directory = os.open(f"{remote}/a/moved", os.O_PATH)

    def open_directory(name):
        return get_errno_name(lambda: os.open(name, os.O_RDONLY, dir_fd=remote_parent))

    errors, round_count, (source, target) = collections.Counter(), 0, "ab"
    with concurrent.futures.ThreadPoolExecutor(DIRECTORY_COUNT) as executor:
        futures = [executor.submit(open_directory, name) for name in names]
        while round_count < 10 or not all(future.done() for future in futures):
            round_count += 1
            os.rename(f"{mapped}/{source}/moved", f"{mapped}/{target}/moved")
            sibling = f"../child_of_{target}"
            if error := get_errno_name(os.fstat, moved_directory):
                errors[f"fstat: {error}"] += 1
            if error := get_errno_name(lambda: os.stat(sibling, dir_fd=moved_directory)):
                errors[f"stat of a sibling: {error}"] += 1
            source, target = target, source
    if errors:
        return f"after {round_count} renames, these calls failed: {dict(errors)}"


run_test(test_fstat, "tcp")
