#!/usr/bin/env python3
"""A PUT that a full pool refuses with 507 must create no directory.

The control sends the refused PUT to a directory that exists.
"""
import http.client
import os

from harness.client_cluster import ClientCluster
from harness.listener_cluster import run_test
from harness.verdict import SetupError


def put_object(host, path):
    connection = http.client.HTTPConnection("127.0.0.1", host.port, timeout=30)
    connection.request("PUT", path, b"x" * (1 << 20))
    status = connection.getresponse().status
    connection.close()
    return status


def put_into_full_pool(binary, is_control):
    with ClientCluster(binary, size="64M") as cluster:
        host = cluster.start_host()
        cluster.run_command("cache", "create", f"{host.path}/cache")
        if not any(put_object(host, f"/cache/old/{index}") == 507 for index in range(100)):
            raise SetupError("the pool is not full after 100 MiB")
        status = put_object(host, "/cache/old/object" if is_control else "/cache/new/a/b/object")
        if status != 507:
            raise SetupError(f"the PUT has status {status} instead of 507")
        names = sorted(os.listdir(f"{host.path}/cache"))
        return [] if names == ["old"] else [f"after status 507 the tree has {names}"]


run_test(put_into_full_pool)
