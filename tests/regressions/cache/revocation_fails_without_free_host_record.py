#!/usr/bin/env python3
"""Gateways use all of --max-hosts. `token revoke` must still revoke a token.
--control leaves one host record free."""
from listener_harness import Cluster, SetupError, run_test, start_gateway


def run_scenario(binary, is_control):
    with Cluster(binary, "128M", ["--max-hosts", "2"]) as cluster:
        cluster.run_command("cache", "create", "--pool", cluster.pool, "/cache")
        token = cluster.run_command(
            "token", "create", cluster.pool, "leaked", "--tree", "cache", "--access", "write"
        ).stdout.strip()
        gateways = [start_gateway(cluster) for _ in range(1 if is_control else 2)]
        result = cluster.run_command("token", "revoke", cluster.pool, "leaked", check=False)
        headers = {"Authorization": f"Bearer {token}"}
        if gateways[0].send_request("PUT", "/cache/object", b"content", headers)[0] == 401:
            return []
        if "stays valid" not in result.stderr:
            raise SetupError(f"token revoke does not report its failure: {result.stderr}")
        return ["token revoke fails, and the token stays valid"]


run_test(run_scenario)
