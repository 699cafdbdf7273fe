#!/usr/bin/env python3
"""A PUT must take the mode and group that its directory has when the object appears, whatever its
size. The directory becomes private during the upload. The control's object is small."""
import http.client
import os

from harness.network import find_free_port
from harness.operator_cluster import run_test
from harness.waiting import wait_until


def check_behaviour(fixture):
    address = f"127.0.0.1:{find_free_port()}"
    pool = fixture.create_pool("pool")
    tree = fixture.mount_pool(pool, "--http-listen", address) + "/tree"
    fixture.run_command("cache", "create", tree)
    content = b"x" * (1 if fixture.is_control else 48 << 20)
    free_block_count = os.statvfs(tree).f_bfree
    connection = http.client.HTTPConnection(address)
    connection.request("PUT", "/tree/object", content, {"Content-Length": len(content) + 1})
    assert fixture.is_control or wait_until(
        lambda: os.statvfs(tree).f_bfree < free_block_count - 4096, 60
    )
    os.chown(tree, 0, 4321)
    os.chmod(tree, 0o2751)
    connection.send(b"x")
    assert connection.getresponse().status == 201
    status = os.stat(tree + "/object")
    if (status.st_mode, status.st_gid) != (0o100640, 4321):
        return f"the object has the mode {status.st_mode:o} and the group {status.st_gid}"


run_test(check_behaviour)
