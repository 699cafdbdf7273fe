#!/usr/bin/env python3
"""Gateways use all of --max-hosts. `token revoke` must still revoke a token and no other, and
report an unknown name. --control leaves one host record free."""
from harness.listener_cluster import ListenerCluster, run_test
from cache_steps import start_gateway


def run_scenario(binary, is_control):
    with ListenerCluster(binary, "128M", ["--max-hosts", "2"]) as cluster:
        cluster.run_command("cache", "create", "--pool", cluster.pool, "/cache")
        tokens = [
            cluster.run_command(
                "token", "create", cluster.pool, name, "--tree", "cache", "--access", "write"
            ).stdout.strip()
            for name in ("leaked", "other")
        ]
        gateways = [start_gateway(cluster) for _ in range(1 if is_control else 2)]
        result = cluster.run_command("token", "revoke", cluster.pool, "leaked", check=False)
        statuses = [
            gateway.send_request("GET", "/cache/object", None, headers)[0]
            for gateway in gateways
            for headers in ({"Authorization": f"Bearer {token}"} for token in tokens)
        ]
        if result.returncode != 0 or statuses != [401, 404] * len(gateways):
            return [f"the tokens give {statuses} after token revoke: {result.stderr}"]
        result = cluster.run_command("token", "revoke", cluster.pool, "unknown", check=False)
        if "no token named" not in result.stderr:
            return [f"the revocation of an unknown token gives {result}"]
        return []


run_test(run_scenario)
