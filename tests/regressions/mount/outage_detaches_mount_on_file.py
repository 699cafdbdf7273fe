#!/usr/bin/env python3
"""A mount on a regular file of the pool must survive an outage, as one on a directory does. A job
reads its bound configuration file while the server is paused beyond the reconnect timeout. Nothing
is renamed or removed. Linux 7.3 is not affected. --control does not pause the server.
"""
import os
import signal

from harness.cluster import Cluster
from harness.files import read_file, write_file
from harness.mounts import enter_private_mount_namespace, is_mounted
from harness.network import find_port_pair
from harness.processes import read_thread_states, run_checked
from harness.system_calls import get_outcome
from harness.verdict import get_binary, run_with_cluster
from harness.waiting import wait_or_fail

BOUND_CONTENT, POOL_CONTENT = b"the job's file", b"the covered file of the pool"


def test_mount(cluster, is_control):
    pool, root = cluster.get_path("pool"), cluster.get_path("mount")
    cluster.run_command("mkfs", pool, "--size", "128M", "--temporary")
    url = cluster.start_memory_server(pool, find_port_pair())
    os.mkdir(root)
    cluster.start_daemon("mount", url, root, "--reconnect-timeout", "2s")
    wait_or_fail(lambda: is_mounted(root), 30, "the mount")
    source, target = cluster.get_path("source"), f"{root}/job.conf"
    write_file(source, BOUND_CONTENT)
    write_file(target, POOL_CONTENT)
    run_checked("mount", "--bind", source, target)
    assert read_file(target) == BOUND_CONTENT
    if not is_control:
        cluster.server.send_signal(signal.SIGSTOP)
        wait_or_fail(lambda: set(read_thread_states(cluster.server.pid)) == {"T"}, 20, "a pause")
    print("first read:", get_outcome(lambda: read_file(target)))
    cluster.server.send_signal(signal.SIGCONT)
    wait_or_fail(lambda: get_outcome(lambda: os.listdir(root)) == ["job.conf"], 20, "the pool")
    content = read_file(target)
    return None if content == BOUND_CONTENT else f"the mount is gone, and a read gives {content}"


def create_cluster():
    enter_private_mount_namespace()
    return Cluster(get_binary())


run_with_cluster(create_cluster, test_mount, 90)
