#!/usr/bin/env python3
"""A daemon that is not root reaches RLIMIT_NPROC while one file is mapped. Expected: every read of
another file succeeds. Each follows a fault, after which the daemon inspects its caller again.
With --control, no file is mapped.
"""
import mmap
import os
import resource

from harness.access_cluster import AccessCluster
from harness.files import write_file
from harness.listener_cluster import run_test
from harness.users import run_as_user

DAEMON_ID, READ_COUNT = 65534, 200


def read_beside_mapping(host, is_control):
    for name in ("mapped", "other"):
        write_file(f"{host.path}/{name}", b"")
        os.truncate(f"{host.path}/{name}", READ_COUNT * mmap.PAGESIZE)
    resource.prlimit(host.process.pid, resource.RLIMIT_NPROC, (1, 1))
    descriptor = os.open(f"{host.path}/other", os.O_RDONLY)
    target = -1 if is_control else os.open(f"{host.path}/mapped", os.O_RDWR)
    mapping = mmap.mmap(target, READ_COUNT * mmap.PAGESIZE)
    mapping.madvise(mmap.MADV_RANDOM)
    return sum(
        mapping[index * mmap.PAGESIZE] + len(os.pread(descriptor, 1, 0))
        for index in range(READ_COUNT)
    )


def test_read(binary, is_control):
    with AccessCluster(binary) as cluster:
        cluster.use_daemon_user(DAEMON_ID)
        host = cluster.start_host(has_listener=False)
        cluster.daemon_uid = None
        os.chmod(cluster.start_host(has_listener=False).path, 0o777)
        result = run_as_user(DAEMON_ID, lambda: read_beside_mapping(host, is_control), timeout=80)
        return [] if result == READ_COUNT else [f"the reads have the result {result}"]


run_test(test_read)
