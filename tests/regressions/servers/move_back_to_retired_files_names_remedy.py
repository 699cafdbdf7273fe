#!/usr/bin/env python3
"""After a move to a new machine, the retired one is stopped, and later started to move back.

It cannot tell that from a restart, so it must log the remedy for each file, and the remedy must
retire the second machine. With --control, the files are removed before the first start.
"""
import glob
import os
import signal

from harness.network import find_port_pair
from harness.ring_cluster import run_test
from harness.waiting import wait_until


def count_messages(ring, index, text):
    return ring.read_log(f"server{index}", 1000).count(text)


def wait_for_retirement(ring, index):
    return wait_until(lambda: count_messages(ring, index, "can be stopped") >= 2, 40)


def test(ring, is_control):
    machines = [*ring.machines[:2], f"127.0.0.1:{find_port_pair()}"]
    options = "--machines", ",".join(machines), "--this-machine", machines[2], "--size", "192M"
    options += "--max-hosts", "8", "--threads", "2", *ring.server_options
    ring.servers[3] = ring.start_process("server3", "serve", ring.get_pool_path(3), *options)
    assert wait_for_retirement(ring, 2) and ring.wait_for_redundancy()
    ring.stop_server(2, signal.SIGTERM)
    if not is_control:
        remedy = "to move back to this machine, stop its server, remove this file"
        previous_count = count_messages(ring, 2, remedy)
        ring.start_server(2)
        if not wait_until(lambda: count_messages(ring, 2, remedy) >= previous_count + 2, 20):
            return "the retired machine does not log the remedy for both of its files"
        ring.stop_server(2, signal.SIGTERM)
    for path in glob.glob(ring.get_pool_path(2) + "*"):
        os.unlink(path)
    ring.start_server(2)
    if not wait_for_retirement(ring, 3):
        print(ring.run_command("status", ring.url).stdout.split("MEMBER")[-1])
        return "after 40 s, the machine to move off still has its roles"


run_test(test, server_options=("--failover-timeout", "2s"))
