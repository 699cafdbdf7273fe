#!/usr/bin/env python3
"""A descriptor must give the same results with and without `poolfs run`.

Compared: F_GETFL after dup() of an O_NOFOLLOW descriptor, and opening a symbolic link to
/proc/self/fd/N. The control compares two programs without `poolfs run`.
"""
import os

from harness.client_cluster import ClientCluster
from harness.files import write_with_parents
from harness.listener_cluster import run_test

EXPRESSIONS = {
    "F_GETFL after dup": "oct(fcntl.fcntl(os.dup({descriptor}), fcntl.F_GETFL))",
    "link to /proc/self/fd": "open({link!r}).read()",
}


def compare_results(binary, is_control):
    with ClientCluster(binary) as cluster:
        host = cluster.start_host()
        path, link = f"{host.path}/input", f"{cluster.directory}/link"
        write_with_parents(path, b"0123456789")
        violations = []
        for name, expression in EXPRESSIONS.items():
            results = []
            for uses_run in (False, not is_control):
                client = cluster.start_client(uses_run)
                descriptor = client.open_file(path, "os.O_RDONLY | os.O_NOFOLLOW")
                os.symlink(f"/proc/self/fd/{descriptor}", link)
                results.append(
                    client.evaluate_expression(expression.format(descriptor=descriptor, link=link))
                )
                os.unlink(link)
            if results[0] != results[1]:
                violations.append(f"{name} gives {results[1]} instead of {results[0]}")
        return violations


run_test(compare_results)
