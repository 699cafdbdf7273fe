#!/usr/bin/env python3
"""An import must take over every revocation of its stream (SEC3, docs/operations/export.md).

A leaked token is revoked, and its name is reused for a token that is later revoked too. A pool with
a token of its own imports the latest export, and then one from before the leak. The leaked secret
must stay invalid. With --control, the second token has another name.
"""
from harness.network import find_free_port, is_listening, send_request
from harness.operator_cluster import run_test
from harness.waiting import wait_or_fail


def check_behaviour(fixture):
    def create_token(pool, name):
        options = ("--tree", "/", "--access", "write")
        return fixture.run_command("token", "create", pool, name, *options).stdout.strip()

    source, target = fixture.create_pool("source"), fixture.create_pool("target")
    fixture.run_command("cache", "create", "--pool", source, "/cache")
    leaked_secret = create_token(source, "ci")
    fixture.export_pool(source, name="old.tar")
    fixture.run_command("token", "revoke", source, "ci")
    second_name = "ci2" if fixture.is_control else "ci"
    create_token(source, second_name)
    fixture.run_command("token", "revoke", source, second_name)
    fixture.export_pool(source, name="new.tar")

    create_token(target, "own")
    for name in "new.tar", "old.tar":
        print(fixture.import_pool(target, name=name).stdout, end="")
    port = find_free_port()
    fixture.start_poolfs("gateway", target, "--http-listen", f"127.0.0.1:{port}")
    wait_or_fail(lambda: is_listening(port), 20, "the gateway")
    headers = {"Authorization": f"Bearer {leaked_secret}"}
    status, _ = send_request(port, "PUT", "/cache/object", b"poisoned", headers)
    return None if status == 401 else f"a PUT with the revoked secret gets the status {status}"


run_test(check_behaviour)
