#!/usr/bin/env python3
"""A descriptor whose lock a fence has ended must fail, also if its host has a waiter for that lock.

One job holds a `flock`, and a second job of the same host waits for it. `poolfs fence` fences the
host over a link with 50 ms of delay each way, and a job of another host gets the lock and writes.
Two seconds after the command has ended, the first job writes, which must give EIO. With --control
the host has no waiter.
"""
import fcntl
import os
import time

from harness.files import read_file
from harness.listener_cluster import ListenerCluster, run_test
from harness.locks import try_flock
from harness.proxy import DelayProxy
from harness.system_calls import get_outcome
from harness.verdict import SetupError

ROUND_COUNT = 5


def wait_for_lock(path):
    get_outcome(lambda: fcntl.flock(os.open(path, os.O_RDWR), fcntl.LOCK_EX))


def run_round(cluster, proxy, name, is_control):
    host, other_host = cluster.hosts
    records = cluster.get_status()["hosts"]
    index = next(record["index"] for record in records if record["pid"] == host.process.pid)
    descriptor = os.open(f"{host.path}/{name}", os.O_CREAT | os.O_RDWR)
    other_descriptor = os.open(f"{other_host.path}/{name}", os.O_RDWR)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    waiter = None if is_control else cluster.start_child(wait_for_lock, f"{host.path}/{name}")
    time.sleep(0.2)
    fence = cluster.start_process("fence", "fence", proxy.url, index)
    if not try_flock(other_descriptor, fcntl.LOCK_EX, 20):
        raise SetupError(f"the lock stays held: {cluster.read_log('fence')}")
    os.pwrite(other_descriptor, b"new holder", 0)
    fence.wait(30)
    time.sleep(2)
    outcome = get_outcome(lambda: os.pwrite(descriptor, b"old holder", 0))
    content = read_file(f"{other_host.path}/{name}")
    print(f"the old holder's write gives {outcome}, and the file has {content}")
    if waiter:
        cluster.kill_child(waiter)
    get_outcome(lambda: os.close(descriptor))
    os.close(other_descriptor)
    return content != b"new holder"


def test_fence(binary, is_control):
    with ListenerCluster(binary, is_remote=True) as cluster:
        cluster.start_host()
        cluster.start_host()
        proxy = DelayProxy(cluster.server_port)
        proxy.delay_seconds = 0.05
        loss_count = sum(
            run_round(cluster, proxy, f"file{index}", is_control) for index in range(ROUND_COUNT)
        )
    description = f"the old holder overwrites the new one in {loss_count} of {ROUND_COUNT} rounds"
    return [description] if loss_count else []


run_test(test_fence, timeout=95)
