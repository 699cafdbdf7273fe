#!/usr/bin/env python3
"""One host has an empty file open, and the other writes 4 MiB. A process that the daemon may not
trace appends 2 MiB on the first host, with AIO and RWF_APPEND. The daemon's thread that has read
the first WRITE is then stopped for a second, as if it got no CPU. The 4 MiB must stay, and a
positioned write must succeed if it is repeated. With --control, no thread stops.
"""
import os

from harness.access_cluster import AccessCluster
from harness.files import read_file
from harness.listener_cluster import run_test
from harness.waiting import wait_until
from untraceable_steps import (
    DAEMON_ID,
    MIB,
    NEW_CONTENT,
    OLD_CONTENT,
    append_with_stopped_thread,
    open_outdated_file,
    start_hosts,
    start_job,
    write_with_aio,
)


def check_append(first, second, is_control):
    is_appended, content = append_with_stopped_thread(first, second, is_control, 1)
    if content == OLD_CONTENT + (NEW_CONTENT if is_appended else b""):
        return []
    lost_size = len(OLD_CONTENT) - content.count(b"o")
    return [f"the file has {len(content)} bytes, and has lost {lost_size}; {is_appended=}"]


def check_positioned_write(first, second):
    descriptor = open_outdated_file(first, second, "positioned")

    def write_with_retry():
        return int(not wait_until(lambda: write_with_aio(descriptor, 2 * MIB, 0) > 0, 20))

    status = os.waitpid(start_job(write_with_retry), 0)[1]
    content = read_file(f"{second.path}/positioned")
    if status == 0 and content == b"o" * 2 * MIB + NEW_CONTENT:
        return []
    return ["the positioned write has failed for 20 s, or has left other content"]


def test_append(binary, is_control):
    with AccessCluster(binary, is_remote=True) as cluster:
        os.chmod(cluster.start_host(has_listener=False).path, 0o777)
        cluster.use_daemon_user(DAEMON_ID)
        first, second = start_hosts(cluster)
        return check_append(first, second, is_control) + check_positioned_write(first, second)


run_test(test_append)
