#!/usr/bin/env python3
"""A process that the daemon may not trace appends 2 MiB with AIO and O_APPEND, at a size that
another host has outdated. The daemon's thread that has read the first WRITE is stopped for 8 s. The
other host's data must stay. With --control, no thread stops.
"""
import os

from harness.access_cluster import AccessCluster
from harness.listener_cluster import run_test
from untraceable_steps import (
    DAEMON_ID,
    NEW_CONTENT,
    OLD_CONTENT,
    append_with_stopped_thread,
    start_hosts,
)


def test_append(binary, is_control):
    with AccessCluster(binary, is_remote=True) as cluster:
        os.chmod(cluster.start_host(has_listener=False).path, 0o777)
        cluster.use_daemon_user(DAEMON_ID)
        hosts = start_hosts(cluster)
        is_appended, content = append_with_stopped_thread(*hosts, is_control, 8, os.O_APPEND)
        # A write that fails can store some of its parts.
        if content == OLD_CONTENT + NEW_CONTENT if is_appended else content.startswith(OLD_CONTENT):
            return []
        return [f"the file has lost {len(OLD_CONTENT) - content.count(b'o')} bytes; {is_appended=}"]


run_test(test_append)
