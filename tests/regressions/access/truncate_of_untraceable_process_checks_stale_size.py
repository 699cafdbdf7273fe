#!/usr/bin/env python3
"""truncate() must apply RLIMIT_FSIZE to a call that extends the file, also if the daemon may not
trace the caller. Another host has shortened a closed file, which the caller then extends beyond its
limit. The kernel has evicted the entry of the hidden directory. With --control, the daemon may
trace the caller.
"""
import os
import resource

from harness.access_cluster import AccessCluster
from harness.files import write_file
from harness.hidden_directory import drop_hidden_directory
from harness.listener_cluster import run_test
from harness.network import find_free_port
from harness.system_calls import libc
from harness.users import run_as_user

DAEMON_ID, PR_SET_DUMPABLE = 65534, 4
OLD_SIZE, SIZE_LIMIT, NEW_SIZE = 900_000, 100_000, 500_000


def extend_beyond_limit(path, is_control):
    libc.prctl(PR_SET_DUMPABLE, int(is_control), 0, 0, 0)
    resource.setrlimit(resource.RLIMIT_FSIZE, (SIZE_LIMIT, SIZE_LIMIT))
    os.truncate(path, NEW_SIZE)


def test_truncation(binary, is_control):
    with AccessCluster(binary) as cluster:
        cluster.use_daemon_user(DAEMON_ID)
        metrics_port = find_free_port()
        host = cluster.start_host(f"--metrics-listen=127.0.0.1:{metrics_port}", has_listener=False)
        # Returns once the daemon has looked up its hidden directory.
        run_as_user(DAEMON_ID, lambda: os.statvfs(host.path))
        drop_hidden_directory(host.path, metrics_port)
        path = f"{host.path}/file"
        cluster.daemon_uid = None
        other_path = f"{cluster.start_host(has_listener=False).path}/file"
        write_file(other_path, b"x" * OLD_SIZE, owner=(DAEMON_ID, DAEMON_ID))
        assert run_as_user(DAEMON_ID, lambda: os.stat(path).st_size) == OLD_SIZE
        os.truncate(other_path, 1)
        error = run_as_user(DAEMON_ID, lambda: extend_beyond_limit(path, is_control))
        if error == "EFBIG":
            return []
        return [f"truncate() beyond RLIMIT_FSIZE gives {error or 'success'}"]


run_test(test_truncation)
