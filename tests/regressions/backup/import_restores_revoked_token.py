#!/usr/bin/env python3
"""An import must keep the target's tokens and revocations, and name each token that it changes.

An export has the tokens `leaked`, `rotated` and `other`. The first is then revoked, the second is
revoked and created again, and the export is imported into the same pool. A later export goes into a
pool that has imported the first one, and has a token of its own. --control revokes nothing.
"""
import json

from harness.operator_cluster import run_test


def check_behaviour(fixture):
    def create_token(pool, name):
        fixture.run_command("token", "create", pool, name, "--tree", "/", "--access", "read")

    def list_tokens(pool):
        rows = json.loads(fixture.run_command("token", "list", pool, "--json").stdout)
        return {row["name"]: row["created"] for row in rows}

    source, target = fixture.create_pool("source"), fixture.create_pool("target")
    for name in "leaked", "rotated", "other":
        create_token(source, name)
    fixture.export_pool(source, name="old.tar")
    fixture.import_pool(target, name="old.tar", check=True)
    if not fixture.is_control:
        for name in "leaked", "rotated":
            fixture.run_command("token", "revoke", source, name)
        create_token(source, "rotated")
        create_token(target, "own")
    fixture.export_pool(source, name="new.tar")
    expected_tokens = list_tokens(source)
    fixture.import_pool(source, name="old.tar", check=True)
    if (tokens := list_tokens(source)) != expected_tokens:
        return f"an old export has changed the tokens {expected_tokens} to {tokens}"
    expected_tokens = {name: time for name, time in list_tokens(target).items() if name == "own"}
    expected_tokens |= list_tokens(source)
    output = fixture.import_pool(target, name="new.tar", check=True).stdout
    if (tokens := list_tokens(target)) != expected_tokens:
        return f"the target has the tokens {tokens}, expected {expected_tokens}"
    if not fixture.is_control and not ("leaked" in output and "rotated" in output):
        return f"the import prints only: {output}"
    return None


run_test(check_behaviour)
