#!/usr/bin/env python3
"""A read-only copy of the mount stays on the old daemon, so its use must not delay `mount
--replace`.

A process has its working directory in the copy. With --control, that is outside the copy.
"""
from harness.operator_cluster import run_test
from sandbox_steps import replace_beside_sandbox

run_test(
    lambda fixture: replace_beside_sandbox(fixture, is_busy=not fixture.is_control),
    timeout=45,
    command_timeout=30,
)
