#!/usr/bin/env python3
"""A descriptor of a program under `poolfs run` must survive an outage of the memory server.

The program opens a file, and calls fork() while the server is down for longer than
--reconnect-timeout. After the server has returned, read() must return the file's content, as it
does for the same program without `poolfs run`. The control calls fork() before the outage.
"""
import os

from harness.client_cluster import ClientCluster
from harness.files import write_with_parents
from harness.listener_cluster import run_test
from harness.verdict import SetupError
from harness.waiting import wait_until


def check_descriptor(binary, is_control):
    with ClientCluster(binary, is_remote=True) as cluster:
        host = cluster.start_host("--reconnect-timeout", "2s")
        path = f"{host.path}/sources/input"
        write_with_parents(path, b"0123456789")
        clients = {"mount": cluster.start_client(False), "run": cluster.start_client(True)}
        descriptors = {name: client.open_file(path) for name, client in clients.items()}

        def evaluate_in_all(expression):
            return {
                name: client.evaluate_expression(expression.format(descriptors[name]))
                for name, client in clients.items()
            }

        print("before the outage:", evaluate_in_all("os.read({}, 4)"))
        if is_control:
            evaluate_in_all("run_child({})")
        cluster.kill_server()
        os.path.exists(path)  # Returns after --reconnect-timeout.
        if not is_control:
            print("fork in the outage:", evaluate_in_all("run_child({})"))
        cluster.start_server()
        if not wait_until(lambda: os.path.exists(path), 30):
            raise SetupError("the mount has not resumed 30 s after the server's restart")
        reads = evaluate_in_all("os.read({}, 4)")
        mappings = evaluate_in_all("mmap.mmap({}, 10, prot=mmap.PROT_READ)[:]")
        print("after the outage:", reads, mappings)
        if reads["mount"] != "b'4567'":
            raise SetupError(f"read() without poolfs run gives {reads['mount']}")
        if reads["run"] != reads["mount"] or mappings["run"] != mappings["mount"]:
            return [f"after the outage, read() gives {reads['run']} and mmap() {mappings['run']}"]
    return []


run_test(check_descriptor)
