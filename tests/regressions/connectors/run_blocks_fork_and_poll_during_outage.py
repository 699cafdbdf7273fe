#!/usr/bin/env python3
"""In an outage, a program under `poolfs run` must be able to start others and to poll a pipe.

Each program holds a lock file and has an input file open. The memory server is paused, and the
mount has `--reconnect-timeout never`. The control runs without `poolfs run`.
"""
import os
import signal

from harness.client_cluster import ClientCluster
from harness.files import write_with_parents
from harness.listener_cluster import run_test

EXPRESSIONS = {
    "fork()": "run_child(0)",
    "select() on stdin with a timeout of 0": "len(__import__('select').select([0], [], [], 0)[0])",
}


def call_during_outage(binary, is_control):
    with ClientCluster(binary, is_remote=True) as cluster:
        host = cluster.start_host("--reconnect-timeout", "never")
        write_with_parents(f"{host.path}/input", b"input")
        write_with_parents(f"{host.path}/lock", b"")
        clients = [cluster.start_client(not is_control) for _ in EXPRESSIONS]
        for client in clients:
            descriptor = client.open_file(f"{host.path}/lock")
            client.evaluate_expression(f"fcntl.flock({descriptor}, fcntl.LOCK_SH)")
            client.open_file(f"{host.path}/input")
        cluster.server.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, cluster.server.pid, os.WSTOPPED)
        violations = []
        for client, (name, expression) in zip(clients, EXPRESSIONS.items()):
            if (result := client.evaluate_expression(expression, timeout=10)) != "0":
                violations.append(f"{name} gives {result} (limit: 10 s)")
        return violations


run_test(call_during_outage)
