#!/usr/bin/env python3
"""`token revoke` must work without a free host record (SEC3).

Two gateways use all host records, and an operator revokes eight tokens at once. Each command must
succeed, and each token must then be refused. With --control, the commands run one after another.
"""
import concurrent.futures

from harness.network import find_free_port, is_listening, send_request
from harness.operator_cluster import run_test
from harness.waiting import wait_or_fail

HOST_COUNT = 2
NAMES = [f"team{index}" for index in range(8)]


def check_behaviour(fixture):
    url, _ = fixture.serve_pool(fixture.create_pool("pool", "--max-hosts", HOST_COUNT))
    fixture.run_command("cache", "create", "--pool", url, "/cache")
    options = ("--tree", "/cache", "--access", "write")
    secrets = [fixture.run_command("token", "create", url, name, *options).stdout for name in NAMES]
    for _ in range(HOST_COUNT):
        port = find_free_port()
        fixture.start_poolfs("gateway", url, "--http-listen", f"127.0.0.1:{port}")
        wait_or_fail(lambda: is_listening(port), 20, "a gateway")

    def is_valid(secret):
        headers = {"Authorization": f"Bearer {secret.strip()}"}
        return send_request(port, "PUT", "/cache/object", b"x", headers)[0] == 201

    def revoke_token(name):
        return fixture.run_command("token", "revoke", url, name, check=False).returncode

    wait_or_fail(lambda: is_valid(secrets[0]), 20, "the first PUT")
    with concurrent.futures.ThreadPoolExecutor(1 if fixture.is_control else len(NAMES)) as executor:
        failed_count = sum(status != 0 for status in executor.map(revoke_token, NAMES))
    valid_count = sum(map(is_valid, secrets))
    if failed_count > 0 or valid_count > 0:
        return f"{failed_count} of {len(NAMES)} commands fail, and {valid_count} tokens stay valid"
    return None


run_test(check_behaviour)
