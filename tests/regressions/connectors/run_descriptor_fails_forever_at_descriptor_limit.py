#!/usr/bin/env python3
"""Under `poolfs run`, reaching RLIMIT_NOFILE must not affect the files that are already open.

A program opens two files, and twice uses up its descriptors and locks one of the files. It then
closes 100 other descriptors. Both locks must succeed, and both files must be readable.
The control runs the program without `poolfs run`.
"""
import resource

from harness.client_cluster import ClientCluster
from harness.files import write_with_parents
from harness.listener_cluster import run_test
from harness.verdict import SetupError


def check_descriptors(binary, is_control):
    with ClientCluster(binary) as cluster:
        path = f"{cluster.start_host().path}/input"
        write_with_parents(path, b"0123456789")
        client = cluster.start_client(
            not is_control,
            preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 1024)),
        )
        descriptors = [client.open_file(path), client.open_file(path)]
        lock_results = []
        for descriptor in descriptors:
            if client.evaluate_expression("[os.dup(0) for _ in range(2000)]") != "EMFILE":
                raise SetupError("the program has not reached its descriptor limit")
            lock_results.append(
                client.evaluate_expression(f"fcntl.flock({descriptor}, fcntl.LOCK_SH)")
            )
        client.evaluate_expression("os.closerange(100, 200)")
        read_results = [
            client.evaluate_expression(f"os.read({descriptor}, 4)") for descriptor in descriptors
        ]
        if lock_results != ["None"] * 2 or read_results != ["b'0123'"] * 2:
            return [
                f"flock() gives {lock_results}, and below the limit read() gives {read_results}"
            ]
    return []


run_test(check_descriptors)
