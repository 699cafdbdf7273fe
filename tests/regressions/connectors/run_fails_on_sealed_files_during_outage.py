#!/usr/bin/env python3
"""In an outage, a program under `poolfs run` must get what the kernel has cached of sealed files.

The memory server is killed. One mount has a short --reconnect-timeout, and two wait without a
limit. The control compares two programs without `poolfs run`.
"""
import tempfile

from harness.client_cluster import ClientCluster
from harness.files import write_with_parents
from harness.listener_cluster import run_test
from harness.verdict import SetupError

EXPECTED_RESULTS = {
    "os.stat('header').st_size": "4",
    "os.stat('missing')": "ENOENT",
    "os.open('missing', os.O_RDONLY)": "ENOENT",
}


def find_wrong_result(client):
    for expression, expected in EXPECTED_RESULTS.items():
        if (result := client.evaluate_expression(expression, timeout=20)) != expected:
            return f"{expression} gives {result} instead of {expected}"
    return None


def check_outage(binary, is_control):
    with tempfile.TemporaryDirectory() as base:
        write_with_parents(f"{base}/usr/header", "text")
        with ClientCluster(
            binary, mkfs_options=["--base", base, "--seal", "usr"], is_remote=True
        ) as cluster:
            hosts = [
                cluster.start_host("--reconnect-timeout", timeout) for timeout in ("1s", "never")
            ]
            hosts.append(cluster.start_host("--reconnect-timeout", "never", "--allow-other"))
            mount_clients, run_clients = (
                [cluster.start_client(uses_run, cwd=f"{host.path}/usr") for host in hosts]
                for uses_run in (False, not is_control)
            )
            for client in mount_clients:
                if error := find_wrong_result(client):
                    raise SetupError(f"before the outage, {error}")
            for client in run_clients:
                client.evaluate_expression(
                    "0"
                )  # Waits for its imports, which search the directory.
            cluster.kill_server()
            for error in filter(None, map(find_wrong_result, mount_clients)):
                raise SetupError(f"without poolfs run, {error}")
            for error in filter(None, map(find_wrong_result, run_clients * 10)):
                return [error]
    return []


run_test(check_outage)
