#!/usr/bin/env python3
"""A read-only copy of the mount must stay read-only after `mount --replace`.

Only a descriptor keeps the copy's mount namespace. With --control, it has an idle process.
"""
from harness.operator_cluster import run_test
from sandbox_steps import replace_beside_sandbox

run_test(
    lambda fixture: replace_beside_sandbox(fixture, is_empty=not fixture.is_control),
    timeout=45,
    command_timeout=30,
)
