#!/usr/bin/env python3
"""One host renames a directory from name N to name N+1, and never reuses a name. Once a process has
found name N+1 on another host, its lookup of name N on the renaming host must fail (P2). With
--control, each lookup of name N starts after the rename has returned.
"""
import os
import time

from harness.files import read_file, write_file
from harness.mount_cluster import run_test
from harness.system_calls import get_errno_name

DURATION = 15
CALLS = {
    "stat": os.stat,
    "read": lambda path: read_file(f"{path}/file"),
    "create": lambda path: write_file(f"{path}/new", b""),
}


def rename_on_request(host, request_pipe, reply_pipe):
    for index in range(10**7):
        os.read(request_pipe, 1)
        os.rename(f"{host}/{index}", f"{host}/{index + 1}")
        os.write(reply_pipe, b"x")


def test_rename(cluster, is_control):
    first, second = cluster.start_hosts(2)
    os.mkdir(f"{first}/0")
    write_file(f"{first}/0/file", b"content")
    request_pipe, reply_pipe = os.pipe(), os.pipe()
    cluster.start_child(rename_on_request, first, request_pipe[0], reply_pipe[1])
    os.close(reply_pipe[1])
    deadline, index, failure_counts = time.monotonic() + DURATION, 0, {}
    while time.monotonic() < deadline:
        name = list(CALLS)[index % len(CALLS)]
        os.write(request_pipe[1], b"x")
        while not os.access(f"{second}/{index + 1}", os.F_OK):
            pass
        if is_control:
            os.read(reply_pipe[0], 1)
        if not get_errno_name(CALLS[name], f"{first}/{index}"):
            failure_counts[name] = failure_counts.get(name, 0) + 1
        if not is_control:
            os.read(reply_pipe[0], 1)
        index += 1
    print(f"{index} renames")
    if failure_counts:
        return f"calls on the old name succeeded after the new one was seen: {failure_counts}"


run_test(test_rename, "tcp")
