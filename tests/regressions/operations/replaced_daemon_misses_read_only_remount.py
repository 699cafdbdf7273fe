#!/usr/bin/env python3
"""After `remount,ro` and an immediate `mount --replace`, the old daemon must refuse a PUT on a
connection that it still serves. The control calls statvfs() in between, as mount.poolfs does."""
import http.client
import os
import subprocess

from harness.network import find_free_port
from harness.operator_cluster import run_test


def put_object(connection, name):
    connection.request("PUT", "/tree" + name, b"content")
    response = connection.getresponse()
    response.read()
    return response.status


def check_behaviour(fixture):
    pool = fixture.create_pool("pool")
    # The daemon's periodic check can come before the replacement.
    for index in range(4):
        address = f"127.0.0.1:{find_free_port()}"
        path = fixture.mount_pool(pool, "--http-listen", address)
        fixture.run_command("cache", "create", path + "/tree")
        connection = http.client.HTTPConnection(address)
        assert put_object(connection, f"/before{index}") == 201
        subprocess.run(["mount", "-i", "-c", "-o", "remount,ro", "none", path], check=True)
        if fixture.is_control:
            os.statvfs(path)
        fixture.mount_pool(pool, "--replace", "--http-listen", address, mount_point=path)
        if put_object(connection, f"/after{index}") < 400:
            return f"the read-only mount has accepted a PUT: {os.listdir(path + '/tree')}"
        connection.close()
        fixture.unmount_pool(path)


run_test(check_behaviour)
