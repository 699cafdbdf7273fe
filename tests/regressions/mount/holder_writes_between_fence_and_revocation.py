#!/usr/bin/env python3
"""Once a fence has let another host take a lock, the old holder's writes must fail (LCK2).

One host holds a `flock`, and `poolfs fence` fences it over a link with 50 ms of delay each way. The
other host takes the lock as soon as it can, and writes. The old holder then writes too, which must
give EIO. With --control, the other host asks for the lock only after the command has ended.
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


def run_round(cluster, proxy, name, is_control):
    host, other_host = cluster.hosts
    records = cluster.get_status()["hosts"]
    index = next(record["index"] for record in records if record["pid"] == host.process.pid)
    descriptor = os.open(f"{host.path}/{name}", os.O_CREAT | os.O_RDWR)
    other_descriptor = os.open(f"{other_host.path}/{name}", os.O_RDWR)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    fence = cluster.start_process("fence", "fence", proxy.url, index)
    if is_control:
        fence.wait(30)
    if not try_flock(other_descriptor, fcntl.LOCK_EX, 20):
        raise SetupError(f"the lock stays held: {cluster.read_log('fence')}")
    os.pwrite(other_descriptor, b"new holder", 0)
    outcome = get_outcome(lambda: os.pwrite(descriptor, b"old holder", 0))
    fence.wait(30)
    content = read_file(f"{other_host.path}/{name}")
    print(f"the old holder's write gives {outcome}, and the file has {content}")
    get_outcome(lambda: os.close(descriptor))
    os.close(other_descriptor)
    time.sleep(1)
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
