#!/usr/bin/env python3
"""Four processes of one host each create and remove their own hard link to a file whose first name
is never removed. Every link() must succeed (P2). With --control, each process has its own file.
"""
import os
import time

from harness.files import write_file
from harness.mount_cluster import run_test
from harness.system_calls import get_errno_name


def link_repeatedly(source, target):
    errors, deadline = [], time.monotonic() + 3
    while time.monotonic() < deadline:
        errors.append(get_errno_name(os.link, source, target))
        if not errors[-1]:
            os.unlink(target)
    if any(errors):
        os.write(
            1,
            f"{sum(map(bool, errors))} of {len(errors)} calls failed with {set(errors) - {None}}\n"
            .encode(),
        )
        return 1


def test_links(cluster, is_control):
    (host,) = cluster.start_hosts(1)
    for index in range(4):
        os.mkdir(f"{host}/job{index}")
        write_file(f"{host}/source{index}", b"x")
    pids = [
        cluster.start_child(
            link_repeatedly, f"{host}/source{index if is_control else 0}", f"{host}/job{index}/link"
        )
        for index in range(4)
    ]
    failure_count = sum(cluster.wait_for_child(pid) != 0 for pid in pids)
    if failure_count:
        return f"link() of an existing file failed in {failure_count} of 4 processes"


run_test(test_links)
