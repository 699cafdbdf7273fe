#!/usr/bin/env python3
"""A test suite that sets ASAN_OPTIONS for its sanitized program must pass under `poolfs run`.

The control runs the same shell command without `poolfs run`.
"""
import subprocess

from harness.client_cluster import ClientCluster
from harness.files import write_with_parents
from harness.listener_cluster import run_test


def run_sanitized_program(binary, is_control):
    with ClientCluster(binary) as cluster:
        host = cluster.start_host()
        write_with_parents(f"{host.path}/test.c", "int main(void) { return 0; }\n")
        subprocess.run(
            ["gcc", "-fsanitize=address", "test.c", "-o", "test"], cwd=host.path, check=True
        )
        prefix = [] if is_control else [binary, "run", "--"]
        result = subprocess.run(
            [*prefix, "sh", "-c", "ASAN_OPTIONS=detect_leaks=0 ./test"],
            cwd=host.path,
            capture_output=True,
            text=True,
            timeout=30,
        )
        if result.returncode == 0:
            return []
        return [f"the program exits with {result.returncode}: {result.stderr.strip()}"]


run_test(run_sanitized_program)
