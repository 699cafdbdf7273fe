#!/usr/bin/env python3
"""After a move to a new machine, the retired one is stopped, and later started to move back. Its
files "may be absent, old or damaged", so the second machine must be retired in turn. With
--control, the first machine's files are removed before it starts."""
import glob
import os
import signal
import time

from replication_harness import find_port_pair, run_test


def wait_for_retirement(ring, index):
    deadline = time.monotonic() + 40
    while ring.read_log(f"server{index}", 1000).count("can be stopped") < 2:
        if time.monotonic() > deadline:
            return False
        time.sleep(0.1)
    return True


def test(ring, is_control):
    machines = [*ring.machines[:2], f"127.0.0.1:{find_port_pair()}"]
    options = "--machines", ",".join(machines), "--this-machine", machines[2], "--size", "192M"
    options += "--max-hosts", "8", "--threads", "2", *ring.server_options
    ring.servers[3] = ring.start_process("server3", "serve", ring.get_pool_path(3), *options)
    assert wait_for_retirement(ring, 2) and ring.wait_for_redundancy()
    ring.stop_server(2, signal.SIGTERM)
    for path in glob.glob(ring.get_pool_path(2) + "*") if is_control else []:
        os.unlink(path)
    time.sleep(3)
    ring.start_server(2)
    if not wait_for_retirement(ring, 3):
        print(ring.run_command("status", ring.url).stdout.split("MEMBER")[-1])
        return "after 40 s, the machine to move off still has its roles"


run_test(test, server_options=("--failover-timeout", "2s"))
