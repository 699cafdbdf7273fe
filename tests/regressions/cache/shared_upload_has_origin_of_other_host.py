#!/usr/bin/env python3
"""`prune --created-on HOST` and `--created-since TIME` remove what HOST has stored after TIME.

A client of host build1 begins a PUT, and stalls after 3 MiB. One of host build17 then stores other
content of the same size under that name, with the same first 2 MiB. The first client disconnects.
Expected: both commands remove that entry. --control omits the stalled PUT.
"""
import os
import time

from harness.files import MIB
from harness.listener_cluster import ListenerCluster, run_test
from harness.verdict import SetupError
from cache_steps import begin_upload, start_gateway


def test(binary, is_control):
    violations = []
    with ListenerCluster(binary) as cluster:
        mount = cluster.start_host()
        tree = cluster.create_tree(f"{mount.path}/cache")
        first_host = start_gateway(cluster, host_name="build1")
        second_host = start_gateway(cluster, host_name="build17")
        for name in ("created-on", "created-since"):
            prefix = os.urandom(2 * MIB)
            poisoned_body = prefix + b"p" * (6 * MIB)
            if not is_control:
                upload = begin_upload(first_host, f"/cache/{name}", 8 * MIB, prefix + b"g" * MIB)
            time.sleep(2)
            start_time = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
            time.sleep(1)
            if (
                status := second_host.send_request("PUT", f"/cache/{name}", poisoned_body)[0]
            ) != 201:
                raise SetupError(f"PUT returned status {status}")
            if not is_control:
                upload.close()
            print(cluster.run_command("origin", f"{tree}/{name}", check=False).stdout, end="")
            value = "build17" if name == "created-on" else start_time
            result = cluster.run_command("prune", tree, f"--{name}", value, check=False)
            if first_host.send_request("GET", f"/cache/{name}") == (200, poisoned_body):
                violations.append(
                    f"prune --{name} exits with {result.returncode}, and keeps the entry of build17"
                )
    return violations


run_test(test)
