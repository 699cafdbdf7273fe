#!/usr/bin/env python3
"""A request with an empty Bearer token gets 401, and the mount keeps working.

A client whose token variable is unset sends "Authorization: Bearer ". With --control it sends a
wrong token instead.
"""
import http.client
import secrets

from harness.access_cluster import AccessCluster
from harness.files import read_file, write_file
from harness.listener_cluster import run_test
from harness.system_calls import get_outcome
from harness.waiting import wait_until


def test(binary, is_control):
    with AccessCluster(binary) as cluster:
        host = cluster.start_host(
            "--http-token-file", cluster.write_token("token", secrets.token_hex(16))
        )
        cluster.run_command("cache", "create", f"{host.path}/cache")
        write_file(f"{host.path}/cache/object", b"content")
        token = "wrong" if is_control else ""
        try:
            status = host.send_request(
                "GET", "/cache/object", headers={"Authorization": f"Bearer {token}"}
            )[0]
        except (OSError, http.client.HTTPException) as error:
            status = repr(error)
        violations = [] if status in (400, 401) else [f"the request got {status}"]
        if wait_until(lambda: host.process.poll() is not None, 2):
            print(host.read_log())
            violations.append(f"the daemon ended with status {host.process.returncode}")
        content = get_outcome(lambda: read_file(f"{host.path}/cache/object"))
        if content != b"content":
            violations.append(f"a read on the mount gives {content}")
        return violations


run_test(test)
