#!/usr/bin/env python3
"""The daemon of a remote pool needs a descriptor for each open directory. It starts with a soft
RLIMIT_NOFILE below their number, and all opens must succeed. With --control, the limit stays.
"""
import os
import resource

from harness.access_cluster import AccessCluster
from harness.listener_cluster import run_test
from harness.system_calls import get_outcome
from harness.users import run_in_child

SOFT_LIMIT, DIRECTORY_COUNT = 128, 200


def open_directories(mount):
    for index in range(DIRECTORY_COUNT):
        os.mkdir(f"{mount}/{index}")
        if isinstance(error := get_outcome(lambda: os.open(f"{mount}/{index}", os.O_RDONLY)), str):
            return [f"the open of directory {index} gives {error}"]
    return []


def test_opens(binary, is_control):
    with AccessCluster(binary, is_remote=True) as cluster:
        limits = resource.getrlimit(resource.RLIMIT_NOFILE)
        if not is_control:
            resource.setrlimit(resource.RLIMIT_NOFILE, (SOFT_LIMIT, limits[1]))
        mount = cluster.start_host(has_listener=False).path
        resource.setrlimit(resource.RLIMIT_NOFILE, limits)
        result = run_in_child(lambda: open_directories(mount), timeout=90)
        return result if isinstance(result, list) else [f"the opens give {result}"]


run_test(test_opens)
